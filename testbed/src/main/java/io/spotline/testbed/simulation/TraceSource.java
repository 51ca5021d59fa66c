package io.spotline.testbed.simulation;

import io.spotline.testbed.trace.Trace;
import java.util.function.LongFunction;

/** A named family of trials: {@code traceOfSeed} returns the trace of one of them. */
public record TraceSource(String name, LongFunction<Trace> traceOfSeed) {}
