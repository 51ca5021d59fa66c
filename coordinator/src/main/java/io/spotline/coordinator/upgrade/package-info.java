/**
 * Decides which unfinished jobs of earlier releases start again from their input. {@link
 * io.spotline.coordinator.upgrade.RestartReason} lists every change of records between releases. A
 * leader decides once per job and release, before its scheduler starts.
 */
package io.spotline.coordinator.upgrade;
