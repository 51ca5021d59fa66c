package io.spotline.cli.option;

import com.sun.management.OperatingSystemMXBean;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.WorkerPorts;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.worker.WorkerConfig;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of the workers that a command starts on this machine. */
public final class WorkerOptions {
    private static final String COMMAND_MEMORY_OPTION = "--command-memory";
    private static final long MIN_HEAP_MIB = 256;
    private static final long HEAP_MIB_PER_CORE = 2048;
    private static final long MAX_HEAP_MIB = 30 << 10;

    @Option(
            names = "--cores",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description =
                    "Task slots per worker. Default: 1; for run, the most that a command states.")
    private @Nullable Integer coreCount;

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            converter = Converters.HeapSize.class,
            description =
                    "Heap per worker; tasks spill beyond half of it. Default: 2g per core, within"
                            + " half of the machine's memory.")
    private @Nullable String heapSize;

    @Option(
            names = "--worker-option",
            paramLabel = "OPTION",
            parameterConsumer = ForwardedOptionConsumer.class,
            description = "An option of 'spotline worker', as in --worker-option=--disk-budget=9g.")
    private List<String> workerArguments = new ArrayList<>();

    @Option(
            names = "--worker-jvm-option",
            paramLabel = "FLAG",
            description = "A JVM flag for the workers, without spaces.")
    private List<String> jvmOptions = new ArrayList<>();

    private int defaultCoreCount = 1;
    private long minCommandMemoryBytes;

    public int getCoreCount() {
        return coreCount == null ? defaultCoreCount : coreCount;
    }

    public void setDefaultCoreCount(int count) {
        defaultCoreCount = count;
    }

    /** Makes the default workers large enough for the commands of {@code graph}. */
    public void fitCommands(StageGraph graph) {
        for (Stage stage : graph.getStagesList()) {
            CommandResources resources = stage.getCommandResources();
            defaultCoreCount = Math.max(defaultCoreCount, resources.getCoreCount());
            minCommandMemoryBytes = Math.max(minCommandMemoryBytes, resources.getMemoryBytes());
        }
    }

    /** Returns the number of workers that occupies {@code totalCoreCount}, if memory allows. */
    public int computeWorkerCount(int totalCoreCount) {
        long maxWorkerCount = getUsableMemoryMib() / (2 * MIN_HEAP_MIB * getCoreCount());
        if (minCommandMemoryBytes > 0) {
            // Heaps and fetch budgets take up to 5/8 of the memory.
            long commandBytes = (getUsableMemoryMib() << 20) / 4 * 3;
            maxWorkerCount =
                    Math.min(
                            maxWorkerCount,
                            commandBytes
                                    / (minCommandMemoryBytes + WorkerConfig.NATIVE_MEMORY_BYTES));
        }
        return Math.clamp(maxWorkerCount, 1, Math.max(1, totalCoreCount / getCoreCount()));
    }

    /** Returns a configuration with {@code workerCount} such workers from {@code firstSlot}. */
    public ClusterConfig createConfig(int firstSlot, int workerCount) {
        long heapMib =
                Math.clamp(
                        getUsableMemoryMib() / Math.max(1, workerCount),
                        MIN_HEAP_MIB,
                        Math.min(MAX_HEAP_MIB, HEAP_MIB_PER_CORE * getCoreCount()));
        String heap = heapSize == null ? heapMib + "m" : heapSize;
        ClusterConfig config =
                new ClusterConfig()
                        .setWorkerSlots(firstSlot, workerCount)
                        .addWorkerArgument("--cores=" + getCoreCount())
                        .addWorkerArgument("--memory=" + heap);
        if (workerArguments.stream()
                .noneMatch(argument -> argument.startsWith(COMMAND_MEMORY_OPTION))) {
            // The default fetch budget is a quarter of the heap size.
            long jvmBytes = new Converters.ByteSize().convert(heap) / 4 * 5;
            long commandBytes =
                    WorkerConfig.computeCommandMemoryBytes(Math.max(1, workerCount), jvmBytes);
            config.addWorkerArgument(COMMAND_MEMORY_OPTION + "=" + (commandBytes >> 20) + "m");
        }
        // The launcher adds each worker's slot.
        WorkerPorts.shiftPort(workerArguments, -firstSlot).forEach(config::addWorkerArgument);
        jvmOptions.forEach(config::addWorkerJvmOption);
        return config;
    }

    private static long getUsableMemoryMib() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return (system.getTotalMemorySize() / 2) >> 20;
    }
}
