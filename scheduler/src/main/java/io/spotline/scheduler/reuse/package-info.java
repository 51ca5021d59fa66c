/** The data that ended jobs retain, and the stages that later jobs take from it. */
package io.spotline.scheduler.reuse;
