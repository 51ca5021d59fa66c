package io.spotline.testbed.simulation;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Accumulates the {@link Measurements}. Time before 0 is not counted. */
final class Meter {
    /** A step function of simulated time, with its integral. */
    static final class Gauge {
        private final EventQueue clock;
        private double value;
        private double peakValue;
        private double integral;
        private double updateSeconds;

        Gauge(EventQueue clock) {
            this.clock = clock;
        }

        void addValue(double increment) {
            integral = getIntegral();
            updateSeconds = Math.max(0, clock.getNowSeconds());
            value += increment;
            peakValue = Math.max(peakValue, value);
        }

        double getValue() {
            return value;
        }

        double getIntegral() {
            return integral + value * Math.max(0, clock.getNowSeconds() - updateSeconds);
        }
    }

    private record StoreSample(double timeSeconds, double transferredBytes) {}

    private record UploadPeriod(StoreSample start, StoreSample end) {}

    final Gauge workers;
    final Gauge busySlots;
    final Gauge uploads;
    long repeatedTaskCount;
    double copiedBytes;
    double restoredBytes;
    long peakDiskBytes;
    long diskFullCount;

    private final EventQueue clock;
    private final SimulatedStore store;
    private final Gauge priceWeightedWorkers;
    private final int[] poolWorkerCounts = new int[FleetProfile.ON_DEMAND_POOL_INDEX + 1];
    private final double[] poolPrices = new double[FleetProfile.ON_DEMAND_POOL_INDEX + 1];

    /** In the order of their starts. */
    private final Map<SimulatedStage, UploadPeriod> uploadPeriods = new LinkedHashMap<>();

    private final TreeMap<Double, Double> forecastsByTime = new TreeMap<>();
    private double uploadedBytes;
    private double savedBytes;

    Meter(EventQueue clock, SimulatedStore store) {
        this.clock = clock;
        this.store = store;
        workers = new Gauge(clock);
        busySlots = new Gauge(clock);
        uploads = new Gauge(clock);
        priceWeightedWorkers = new Gauge(clock);
        Arrays.fill(poolPrices, 1);
    }

    void recordWorkerCountChange(int poolIndex, int increment) {
        poolWorkerCounts[poolIndex] += increment;
        workers.addValue(increment);
        priceWeightedWorkers.addValue(increment * poolPrices[poolIndex]);
    }

    void recordPrice(int poolIndex, double price) {
        priceWeightedWorkers.addValue(
                poolWorkerCounts[poolIndex] * (price - poolPrices[poolIndex]));
        poolPrices[poolIndex] = price;
    }

    void recordUploadStart(SimulatedStage stage) {
        uploads.addValue(1);
        extendUploadPeriod(stage);
    }

    void recordUploadEnd(SimulatedStage stage, double byteCount) {
        uploads.addValue(-1);
        uploadedBytes += byteCount;
        extendUploadPeriod(stage);
    }

    void recordSavedCheckpoint(SimulatedStage stage) {
        for (SimulatedPartition partition : stage.files) {
            savedBytes += (double) partition.storedBytes;
        }
    }

    Measurements createMeasurements(int slotCount) {
        double pendingSeconds = 0;
        double pendingBytes = 0;
        StoreSample coveredEnd = new StoreSample(0, 0);
        for (UploadPeriod period : uploadPeriods.values()) {
            StoreSample start = chooseLater(period.start(), coveredEnd);
            coveredEnd = chooseLater(period.end(), start);
            pendingSeconds += coveredEnd.timeSeconds() - start.timeSeconds();
            pendingBytes += coveredEnd.transferredBytes() - start.transferredBytes();
        }
        return new Measurements(
                clock.getNowSeconds(),
                workers.getIntegral(),
                priceWeightedWorkers.getIntegral(),
                computeRatio(busySlots.getIntegral(), workers.getIntegral() * slotCount),
                repeatedTaskCount,
                copiedBytes,
                restoredBytes,
                uploadedBytes,
                Math.max(0, Math.rint(uploadedBytes - savedBytes)),
                pendingSeconds,
                computeRatio(pendingBytes, pendingSeconds * store.profile.bytesPerSecond()),
                computeRatio(uploads.getIntegral(), pendingSeconds),
                (int) uploads.peakValue,
                peakDiskBytes,
                diskFullCount,
                IntStream.range(1, 10)
                        .mapToObj(tenthCount -> computeForecastRatio(tenthCount / 10.0))
                        .toList());
    }

    void recordForecast(double wallSeconds) {
        forecastsByTime.put(clock.getNowSeconds(), wallSeconds);
    }

    private double computeForecastRatio(double timeFraction) {
        Map.Entry<Double, Double> forecast =
                forecastsByTime.floorEntry(timeFraction * clock.getNowSeconds());
        return forecast == null ? 0 : forecast.getValue() / clock.getNowSeconds();
    }

    private void extendUploadPeriod(SimulatedStage stage) {
        StoreSample now =
                new StoreSample(clock.getNowSeconds(), store.mainCap.getTransferredBytes());
        uploadPeriods.merge(
                stage,
                new UploadPeriod(now, now),
                (period, _) -> new UploadPeriod(period.start(), now));
    }

    private static StoreSample chooseLater(StoreSample first, StoreSample second) {
        return first.timeSeconds() >= second.timeSeconds() ? first : second;
    }

    private static double computeRatio(double numerator, double denominator) {
        return denominator > 0 ? numerator / denominator : 0;
    }
}
