package io.spotline.format.column;

/** Finds the cheapest of several ways to write a column. The first of equally cheap ones wins. */
final class Choices<T> {
    private final ColumnBuffer output;
    private T best;
    private int bestCost = Integer.MAX_VALUE;

    Choices(ColumnBuffer output, T initial) {
        this.output = output;
        best = initial;
    }

    /** Measures {@code write}, whose output is discarded. {@code timeCost} is in bytes. */
    void offer(T candidate, int timeCost, Runnable write) {
        int cost = output.measureCost(write) + timeCost;
        if (cost < bestCost) {
            bestCost = cost;
            best = candidate;
        }
    }

    T getBest() {
        return best;
    }
}
