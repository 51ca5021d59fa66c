package io.spotline.scheduler.protection;

import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.DivisionCost;
import io.spotline.scheduler.model.StageRun;

/**
 * The current prices of one job's resources, in seconds of the whole fleet. Worker time is billed
 * whether it is used or not, so this one unit stands for both the wall time and the bill.
 *
 * @param slotCount the job's share of the slots
 * @param zoneSecondsPerByte the price of traffic between zones, as slot time per byte of a shard
 * @param isNetworkMeasured whether {@code copyCost} is more than an assumption
 * @param copyBacklogBytes the copies that are planned and have not arrived
 * @param diskBudgetBytes the job's share of the disks
 * @param storeBytesPerSecond 0 until it has been measured
 */
record CostModel(
        LossModel losses,
        int slotCount,
        CopyCostEstimator.CopyCost copyCost,
        double zoneSecondsPerByte,
        boolean isNetworkMeasured,
        double copyBacklogBytes,
        double diskBudgetBytes,
        double storeBytesPerSecond,
        double meanStageSeconds,
        double remainingSeconds,
        long nowMicros) {
    /** Signing and checksums, beside the sender's half of the cost of a copy. */
    private static final double UPLOAD_CPU_SECONDS_PER_BYTE = 2e-9;

    private static final double UPLOAD_CPU_SECONDS_PER_FILE = 4e-3;

    /** One level of a rebuild waits for its slowest task, plus the round trips to start it. */
    static final double LEVEL_OVERHEAD_SECONDS = 0.005;

    private static final double ENCODING_CPU_SECONDS_PER_BYTE = 1.5e-9;

    /** The first progress report, the split, the lease and a second, corrective split. */
    private static final double DIVIDED_LEVEL_SETUP_COUNT = 10;

    /**
     * A run takes a request per shard, as many if it is decoded, and a row of each reader's table.
     */
    private static final double RUN_REQUESTS_PER_COLUMN = 2.5;

    int getWorkerCount() {
        return losses.workerCount();
    }

    /** Returns the time that the fleet needs to compute the whole stage. */
    double estimateWorkSeconds(StageRun stage) {
        return stage.results.getMeanTaskMicros()
                / 1e6
                * stage.partitions.size()
                * stage.demand.coreCount()
                / slotCount;
    }

    /** Returns the time to rebuild a few partitions, each of which is divided if that pays. */
    double estimateLevelSeconds(StageRun stage) {
        double seconds = stage.results.maxTaskMicros / 1e6;
        if (stage.isDivisible()) {
            DivisionCost cost =
                    DivisionCost.estimateCost(stage.partitions.getFirst().task, copyCost);
            // The head fetches the input, hands it out and reads the pieces, which takes one move.
            seconds =
                    Math.min(
                            seconds,
                            cost.movedSeconds()
                                    + DIVIDED_LEVEL_SETUP_COUNT * cost.setupSeconds()
                                    + Math.min(getWorkerCount(), stage.partitions.size())
                                            * copyCost.secondsPerFile()
                                            / 2
                                    + seconds / slotCount);
        }
        return seconds + LEVEL_OVERHEAD_SECONDS;
    }

    /** Returns Young's interval for the runs of an attempt, which a lost worker has to repeat. */
    double computeRunIntervalSeconds(int columnCount) {
        double runSeconds = RUN_REQUESTS_PER_COLUMN * columnCount * copyCost.getSecondsPerRequest();
        return Math.sqrt(2 * runSeconds / losses.computeFileLossRate(1));
    }

    /** Returns Young's interval for the batches in which a running stage gets its parity. */
    double computeParityIntervalSeconds(int parityCount) {
        double batchSeconds = priceRequests((double) getWorkerCount() * parityCount);
        return Math.sqrt(
                2
                        * batchSeconds
                        / (1e-12 + losses.getRate(Hazard.BURST) * losses.rates().burstFraction()));
    }

    /** Returns the time that the fleet needs to receive {@code byteCount} bytes of copies. */
    double estimateTransferSeconds(double byteCount) {
        return byteCount / (copyCost.bytesPerWorkerSecond() * getWorkerCount());
    }

    /** Returns the CPU time of {@code byteCount} bytes between workers. */
    double priceBytes(double byteCount) {
        return byteCount * copyCost.secondsPerByte() / slotCount;
    }

    double priceRequests(double requestCount) {
        return requestCount * copyCost.getSecondsPerRequest() / slotCount;
    }

    double priceCopies(double byteCount, double fileCount) {
        return priceBytes(byteCount) + fileCount * copyCost.secondsPerFile() / slotCount;
    }

    /** The grid ignores zones, so some of its shards cross them. */
    double priceShards(double byteCount, double shardCount) {
        return priceBytes(byteCount)
                + byteCount * (ENCODING_CPU_SECONDS_PER_BYTE + zoneSecondsPerByte) / slotCount
                + priceRequests(shardCount);
    }

    /** Returns the CPU time of uploads. They run in the background, so their duration is free. */
    double priceUploads(double byteCount, double fileCount) {
        return (byteCount * (UPLOAD_CPU_SECONDS_PER_BYTE + copyCost.secondsPerByte() / 2)
                        + fileCount * UPLOAD_CPU_SECONDS_PER_FILE)
                / slotCount;
    }

    /**
     * Returns the time that the store needs for {@code byteCount}; 0 while its speed is unknown.
     */
    double estimateStoreSeconds(double byteCount) {
        return storeBytesPerSecond == 0 ? 0 : byteCount / storeBytesPerSecond;
    }

    /** Returns the time that the store needs for the rest of the checkpoint of {@code stage}. */
    double estimateUploadSeconds(StageRun stage) {
        return estimateStoreSeconds(
                stage.results.estimateStoredBytes() - stage.checkpoint.uploadedBytes);
    }
}
