package io.spotline.coordinator.metadata;

import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.object.StorageUris;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names of the cluster's objects under {@code storeUri}, which has no trailing slash. */
public record StoreLayout(String storeUri) {
    private static final String ID = "[0-9a-f]{16}";
    private static final String ENTRY_ID = "[0-9a-f]{32}-" + ID;
    private static final Pattern OWN_PATH =
            Pattern.compile(
                    String.join(
                            "|",
                            "checkpoints/" + ID + "/\\d+/(copy-)?\\d+-[0-9a-f]+",
                            "checkpoints/"
                                    + ID
                                    + "/(access-points|dependencies|input-annotations|input-digests)/.+",
                            "task-logs/" + ID + "/\\d+/[0-9a-f]{32}",
                            "query-results/(?<job>"
                                    + ID
                                    + ")/(_manifest\\.json|_parts/\\k<job>/.+|[^/]+/part-[^/]+)",
                            "jars/\\d+/[0-9a-f]{64}\\.jar",
                            "caches/%s/\\d+/(index|entries/%2$s-\\d+|data/%2$s/.+|(uses|dependencies)/%3$s)"
                                    .formatted(CacheEntries.NAME_REGEX, ENTRY_ID, ID),
                            "decisions/\\d{12}",
                            "groups/\\d+/(descriptor|owner|lease|probe|directories|erasure|c\\d)"),
                    Pattern.DOTALL);

    /**
     * Returns whether a cluster gives an object this name, or with a final slash, whether it can
     * have objects in that directory. {@link ClusterStore} deletes nothing else.
     */
    @SuppressWarnings("JdkObsolete") // hitEnd tells whether a longer path could match.
    public boolean isOwnUri(String uri) {
        String prefix = getUri("");
        if (!uri.startsWith(prefix)) {
            return false;
        }
        Matcher matcher = OWN_PATH.matcher(uri.substring(prefix.length()));
        return matcher.matches() || (uri.endsWith("/") && matcher.hitEnd());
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

    /** Returns the object that identifies the credentials with which a group last ran. */
    public String getOwnerUri(int groupEpoch) {
        return getGroupObjectUri(groupEpoch, "owner");
    }

    /** Returns the descriptor of the last group, which exists while the store is being erased. */
    public String getErasureUri() {
        return getGroupObjectUri(0, "erasure");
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
