/** The ranges and pieces of divided tasks. */
package io.spotline.scheduler.division;
