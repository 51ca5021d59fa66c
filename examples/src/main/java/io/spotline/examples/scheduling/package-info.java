/** Jobs that measure how well the scheduler uses the slots, and how its own work grows. */
package io.spotline.examples.scheduling;
