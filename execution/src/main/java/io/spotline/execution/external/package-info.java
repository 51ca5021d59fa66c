/**
 * What a job reads besides its inputs: files, environment variables and system properties. {@link
 * io.spotline.execution.external.Dependencies} collects them in a record, and {@link
 * io.spotline.execution.external.DependencyDigester} tells whether a record is valid on this
 * machine, and otherwise what differs. The package {@code trace} observes commands.
 *
 * <p>{@link io.spotline.execution.external.ExternalReads} observes functions. It belongs to one
 * class loader, because a value that one task has read can stay in a static field for any other.
 * Public classes are thread-safe unless they state otherwise.
 */
package io.spotline.execution.external;
