/**
 * Named tokens and their roles. They are replicated records, so a creation or revocation is in the
 * decision log before it is acknowledged.
 */
package io.spotline.coordinator.access;
