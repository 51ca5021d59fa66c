package io.spotline.storage.manifest;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** The counters and the number of rejected records of the execution that published an output. */
public record JobTotals(Map<String, Long> counters, int rejectedRecordCount) {
    public JobTotals {
        counters = Collections.unmodifiableMap(new TreeMap<>(counters));
    }
}
