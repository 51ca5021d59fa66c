/**
 * What a job compiles against. A {@link io.spotline.api.Job} describes a graph of {@link
 * io.spotline.api.Dataset}s; the engine chooses partition counts, copies and checkpoints.
 *
 * <p><b>Types.</b> A record or key type is a primitive wrapper, {@code String}, {@code BigDecimal},
 * {@code LocalDate}, {@code Instant}, an enum, an array of primitives or a Java record. A record's
 * components have those types, a primitive type or {@code List} of one of those types. Components
 * of a reference type may be null; records and keys may not. Keys are equal when their encoded
 * bytes are equal, so arrays compare by content.
 *
 * <p><b>Functions</b> must be deterministic and must not modify their arguments. They may reuse an
 * array or a list that they have emitted. Several threads call one function instance at once, and a
 * record can be processed more than once. Functions need not be serializable: each worker runs
 * {@link io.spotline.api.Job#define} itself.
 *
 * <p><b>Order.</b> Every dataset has one record order, which depends only on the job and its input.
 */
package io.spotline.api;
