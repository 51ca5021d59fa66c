/**
 * The environments of commands: a packed conda environment or an OCI image. An archive arrives as a
 * side file, and is unpacked once per machine with {@code tar}. Bubblewrap then mounts it read-only
 * at the same path on every machine. The entry point is {@link
 * io.spotline.execution.environment.PackedEnvironment}, which is immutable.
 */
@NullMarked
package io.spotline.execution.environment;

import org.jspecify.annotations.NullMarked;
