/** The production scheduler, which connects the components of all other packages. */
package io.spotline.scheduler.cluster;
