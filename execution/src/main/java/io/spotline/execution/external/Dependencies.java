package io.spotline.execution.external;

import io.spotline.execution.Secrets;
import io.spotline.protocol.message.DependencyRecord;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Collects the entries of a {@link DependencyRecord}. Not thread-safe. */
public final class Dependencies {
    /** A worker holds a record in memory, and checks all of it before a reuse. */
    public static final int MAX_COUNT = 100_000;

    private final SortedMap<DependencyKey, Long> digests = new TreeMap<>();
    private String unprovenReason = "";

    /** A second digest for {@code key} makes the result unproven. */
    public void addDigest(DependencyKey key, long digest) {
        if (!isProven()) {
            return;
        }
        Long previousDigest = digests.put(key, digest);
        if (previousDigest != null && previousDigest != digest) {
            markChanged(key);
        } else if (digests.size() > MAX_COUNT) {
            markUnproven("it has over %d dependencies".formatted(MAX_COUNT));
        } else if (!Secrets.redactText(key.name()).equals(key.name())) {
            markUnproven("it has used a path that contains a credential");
        }
    }

    public void addDependencies(Dependencies other) {
        addDependencies(other, _ -> true);
    }

    public void addDependencies(Dependencies other, Predicate<DependencyKey> isIncluded) {
        if (!other.isProven()) {
            markUnproven(other.unprovenReason);
        }
        other.digests.forEach(
                (key, digest) -> {
                    if (isIncluded.test(key)) {
                        addDigest(key, digest);
                    }
                });
    }

    public void markChanged(DependencyKey key) {
        markUnproven(key.describeValue() + " changed while it was in use");
    }

    /** Keeps the first {@code reason}, a clause in which "it" is the stage. */
    public void markUnproven(String reason) {
        if (isProven()) {
            unprovenReason = "%.500s".formatted(Secrets.redactText(reason));
            digests.clear();
        }
    }

    public List<DependencyKey> listKeys() {
        return List.copyOf(digests.keySet());
    }

    public boolean isProven() {
        return unprovenReason.isEmpty();
    }

    public String getUnprovenReason() {
        return unprovenReason;
    }

    /** Equal dependencies give equal bytes. Has no entries if the result is unproven. */
    public DependencyRecord createRecord() {
        DependencyRecord.Builder record = DependencyRecord.newBuilder();
        digests.forEach(
                (key, digest) ->
                        record.addDependenciesBuilder()
                                .setKind(key.kind())
                                .setName(key.name())
                                .setDigest(digest));
        return record.build();
    }
}
