/**
 * Revocation traces: the CSV format ({@link io.spotline.testbed.trace.Trace}) and synthetic nights
 * ({@link io.spotline.testbed.trace.TraceGenerator}). The chaos driver and the simulator replay
 * them; the system under test never reads one. All types are immutable.
 */
package io.spotline.testbed.trace;
