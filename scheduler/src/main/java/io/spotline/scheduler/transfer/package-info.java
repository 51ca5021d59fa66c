/** Peer copies, checkpoint uploads and restores. */
package io.spotline.scheduler.transfer;
