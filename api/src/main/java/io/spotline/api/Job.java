package io.spotline.api;

/** A batch job: a public class with a public no-argument constructor, packaged in a jar. */
@FunctionalInterface
public interface Job {
    /**
     * Adds the job's sources, operators and outputs to {@code pipeline}. Runs on the client and on
     * every worker, and must define the same graph each time.
     */
    void define(Pipeline pipeline);
}
