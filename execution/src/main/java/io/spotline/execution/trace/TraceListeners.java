package io.spotline.execution.trace;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a tracer reports beside dependencies and signals.
 *
 * @param faultLog null unless a failure can exclude a branch
 * @param prepareChange gets each path before a call that can change its mode, owner or times; null
 *     for a command without side files
 */
public record TraceListeners(@Nullable FaultLog faultLog, @Nullable Consumer<Path> prepareChange) {}
