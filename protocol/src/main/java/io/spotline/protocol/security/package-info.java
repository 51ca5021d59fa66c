/**
 * The credentials that the processes of one cluster share. The entry point is {@link
 * io.spotline.protocol.security.Credentials}, which is immutable. No secret appears in a log, an
 * error message or {@code toString}.
 */
package io.spotline.protocol.security;
