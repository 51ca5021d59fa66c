package io.spotline.testbed.simulation;

/**
 * Reduces a scenario to one in {@code factor} slots of each worker and tasks of each stage, with
 * that fraction of every link, disk and store cap. The workers, their faults and the size and time
 * of each task stay as they are. Except for the ranges of divided tasks, a transfer that has its
 * link to itself takes {@code factor} times too long.
 */
record SlotSampling(int factor, int workerCount) {
    FleetProfile sampleFleet(FleetProfile fleet) {
        NetworkProfile network = fleet.network();
        return new FleetProfile(
                fleet.workerCount(),
                fleet.slotCount() / factor,
                fleet.diskBudgetBytes() / factor,
                new NetworkProfile(
                        network.linkBytesPerSecond() / factor,
                        network.copyBytesPerSecond() / factor,
                        network.copyCpuSecondsPerByte(),
                        network.fetchCpuSecondsPerByte(),
                        network.requestCpuSeconds(),
                        network.connectionCpuSeconds() / factor,
                        network.maxSpeedRatio()),
                fleet.startupSeconds(),
                fleet.warmupSeconds(),
                fleet.coldStartSeconds(),
                fleet.autoscaling());
    }

    StoreProfile sampleStore(StoreProfile store) {
        return new StoreProfile(
                store.bytesPerSecond() / factor,
                store.inputBytesPerSecond() / factor,
                store.latencySeconds(),
                store.shardCount());
    }

    /** Returns the sample of {@code stage}, which has {@code taskCount} tasks at its true size. */
    StageProfile sampleStage(StageProfile stage, int taskCount) {
        // Fewer tasks would leave a source's output on fewer workers, and division evens out their
        // time.
        boolean keepsHolders =
                stage.isSource()
                        && stage.division().isDivisible()
                        && sampleTaskCount(taskCount) < workerCount;
        return new StageProfile(
                stage.name(),
                stage.inputs(),
                stage.outputKind(),
                keepsHolders
                        ? Math.min(taskCount, workerCount)
                        : sampleTaskCount(stage.sourceTaskCount()),
                stage.sourceBytes() / factor,
                stage.rawBytes() / factor,
                stage.storedBytes() / factor,
                keepsHolders
                        ? stage.computeSeconds() / factor
                        : stage.computeSeconds() * sampleTaskCount(taskCount) / taskCount,
                stage.spread(),
                stage.slowestTaskFactor(),
                stage.division());
    }

    /** The ranges of a divided task all read one holder, mostly while its whole link is free. */
    double scaleRangeBytes(double byteCount) {
        return byteCount / factor;
    }

    int sampleTaskCount(int taskCount) {
        return Math.ceilDiv(taskCount, factor);
    }

    /** Returns the estimate for the whole scenario from the {@code sample}. */
    Measurements extrapolateMeasurements(Measurements sample) {
        return new Measurements(
                sample.wallSeconds(),
                sample.billedWorkerSeconds(),
                sample.priceWeightedWorkerSeconds(),
                sample.busySlotShare(),
                factor * sample.repeatedTaskCount(),
                factor * sample.copiedBytes(),
                factor * sample.restoredBytes(),
                factor * sample.uploadedBytes(),
                factor * sample.wastedUploadBytes(),
                sample.checkpointPendingSeconds(),
                sample.pendingStoreUtilization(),
                sample.meanUploadCount(),
                sample.peakUploadCount(),
                factor * sample.peakDiskBytes(),
                factor * sample.diskFullCount(),
                sample.forecastRatios());
    }
}
