/** The choice of copy counts and checkpoints. */
package io.spotline.scheduler.protection;
