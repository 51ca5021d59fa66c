package io.spotline.api;

/** A batch job: a public class with a public no-argument constructor, packaged in a jar. */
@FunctionalInterface
public interface Job {
    /**
     * Adds the job's sources, operators and outputs to {@code pipeline}. Runs on the client and on
     * every worker, and must define the same graph, with functions that capture the same values,
     * each time. Otherwise the job fails.
     */
    void define(Pipeline pipeline);
}
