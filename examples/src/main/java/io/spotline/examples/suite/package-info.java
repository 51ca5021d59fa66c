/**
 * The benchmark suite: one job per kind of workload. Each reads the directory in the argument
 * {@code input}, which {@link io.spotline.examples.suite.GenerateSuiteInput} writes, and has one
 * sorted output named {@code result}. benchmarks/spark has the same jobs for Spark.
 */
package io.spotline.examples.suite;
