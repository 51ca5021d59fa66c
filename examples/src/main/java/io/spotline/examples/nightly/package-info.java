/**
 * The reference workload of examples/nightly-pipeline.md: {@link
 * io.spotline.examples.nightly.NightlyPipeline} computes it, {@link
 * io.spotline.examples.nightly.GenerateReads} writes its input, and {@link
 * io.spotline.examples.nightly.NightlyDigests} checks its output. Stage numbers in comments and
 * operator names are those of the specification.
 */
package io.spotline.examples.nightly;
