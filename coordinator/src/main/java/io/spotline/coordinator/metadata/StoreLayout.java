package io.spotline.coordinator.metadata;

import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.object.StorageUris;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names of the cluster's objects under {@code storeUri}, which has no trailing slash. */
public record StoreLayout(String storeUri) {
    private static final Pattern OWN_PATH =
            Pattern.compile(
                    "(checkpoints|task-logs|query-results)/[0-9a-f]{16}/.*|jars/\\d+/([0-9a-f]{64}\\.jar)?"
                            + "|caches/"
                            + CacheEntries.NAME_REGEX
                            + "/(\\d+/(index|(entries|data|uses|dependencies)/(?s:.*))?)?"
                            + "|decisions/\\d{12}|groups/\\d+/(descriptor|lease|probe|directories|c\\d)?");

    /**
     * Returns whether a cluster gives an object, or a directory with its final slash, this name.
     */
    public boolean isOwnUri(String uri) {
        String prefix = getUri("");
        return uri.startsWith(prefix) && OWN_PATH.matcher(uri.substring(prefix.length())).matches();
    }

    public String getDecisionsUri() {
        return getUri("decisions/");
    }

    public String getDecisionUri(long number) {
        return getDecisionsUri() + String.format(Locale.ROOT, "%012d", number);
    }

    public String getGroupObjectUri(int groupEpoch, String name) {
        return getUri("groups/" + groupEpoch + "/" + name);
    }

    public String getDescriptorUri(int groupEpoch) {
        return getGroupObjectUri(groupEpoch, "descriptor");
    }

    public String getLeaseUri(int groupEpoch) {
        return getGroupObjectUri(groupEpoch, "lease");
    }

    /** Returns the object on which coordinators test conditional writes. */
    public String getProbeUri() {
        return getGroupObjectUri(0, "probe");
    }

    /** Returns the object that lists the copies of a local cluster's directory. */
    public String getDirectoryListUri() {
        return getGroupObjectUri(0, "directories");
    }

    public String getJarsUri() {
        return getUri("jars/");
    }

    public String getJarUri(long generation, String sha256) {
        return getUri("jars/" + generation + "/" + sha256 + ".jar");
    }

    public String getCheckpointUri(long jobId) {
        return getUri("checkpoints/" + Identifiers.formatId(jobId));
    }

    public String getCachesUri() {
        return getUri(CacheEntries.DIRECTORY_NAME + "/");
    }

    public String getResultsUri() {
        return getUri("query-results/");
    }

    /** Returns the output of a SELECT. */
    public String getResultUri(long jobId) {
        return getResultsUri() + Identifiers.formatId(jobId);
    }

    public String getTaskLogsUri() {
        return getUri("task-logs/");
    }

    public String getTaskLogsUri(long jobId) {
        return getTaskLogsUri() + Identifiers.formatId(jobId) + "/";
    }

    public String getTaskLogsUri(long jobId, int stageIndex) {
        return getTaskLogsUri(jobId) + String.format(Locale.ROOT, "%06d/", stageIndex);
    }

    /** Returns whether {@code uri} contains or is inside one of the cluster's directories. */
    public boolean overlapsUri(String uri) {
        return listDirectoryUris().stream()
                .anyMatch(directoryUri -> MetadataState.areOverlapping(directoryUri, uri));
    }

    /** Returns the cluster's directories, those that identify its group last. */
    public List<String> listDirectoryUris() {
        return Stream.of(
                        CacheEntries.DIRECTORY_NAME,
                        "checkpoints",
                        "task-logs",
                        "query-results",
                        "jars",
                        "decisions",
                        "groups")
                .map(this::getUri)
                .toList();
    }

    private String getUri(String relativePath) {
        return StorageUris.joinUri(storeUri, relativePath);
    }

    /**
     * Returns false in a copy of the store, whose original's cluster still uses the job's attempts.
     */
    public boolean isStoreOf(JobDefinition job) {
        return job.getCheckpointUri().equals(getCheckpointUri(job.getJobId()));
    }
}
