/**
 * The Spark equivalents of the example jobs. {@link io.spotline.benchmarks.BenchmarkDriver} runs
 * them on the cluster that benchmarks/spark_cluster.py starts.
 */
package io.spotline.benchmarks;
