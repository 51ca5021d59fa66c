package io.spotline.protocol;

import io.spotline.protocol.message.CommandUsage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums what the processes of commands have used, by operator. Thread-safe. */
public final class CommandUsages {
    private final Map<String, CommandUsage> usagesByOperatorName = new LinkedHashMap<>();

    public synchronized void addUsage(CommandUsage usage) {
        usagesByOperatorName.merge(usage.getOperatorName(), usage, CommandUsages::sumUsages);
    }

    private static CommandUsage sumUsages(CommandUsage first, CommandUsage second) {
        return first.toBuilder()
                .setProcessCount(first.getProcessCount() + second.getProcessCount())
                .setCpuSeconds(first.getCpuSeconds() + second.getCpuSeconds())
                .setPeakMemoryBytes(
                        Math.max(first.getPeakMemoryBytes(), second.getPeakMemoryBytes()))
                .setMemoryKillCount(first.getMemoryKillCount() + second.getMemoryKillCount())
                .build();
    }

    public synchronized List<CommandUsage> listUsages() {
        return List.copyOf(usagesByOperatorName.values());
    }

    public synchronized void replaceUsages(List<CommandUsage> usages) {
        usagesByOperatorName.clear();
        usages.forEach(this::addUsage);
    }
}
