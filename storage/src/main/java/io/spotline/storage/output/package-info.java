/**
 * Verifies, publishes, reads, exports and uploads outputs. One atomic step makes an output visible.
 */
package io.spotline.storage.output;
