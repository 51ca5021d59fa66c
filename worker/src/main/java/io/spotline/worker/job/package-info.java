/**
 * A job on one worker: its jar, its threads, the slots and monitors that its attempts share, and
 * the classification of their failures.
 */
package io.spotline.worker.job;
