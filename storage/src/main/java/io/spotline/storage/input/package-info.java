/** Expands globs into the pinned objects that a job reads. */
package io.spotline.storage.input;
