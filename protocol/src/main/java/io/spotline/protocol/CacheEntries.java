package io.spotline.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheKey;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobSubmitted;
import java.util.LinkedHashMap;
import java.util.Map;

/** Names the entries of result caches and their objects; see {@code CacheEntry}. */
public final class CacheEntries {
    public static final String DIRECTORY_NAME = "caches";

    /** In lower case, because some file systems ignore case. */
    public static final String NAME_REGEX = "[a-z0-9][a-z0-9._-]{0,63}";

    private CacheEntries() {}

    /** Returns the directory of one generation of a cache, relative to that of all caches. */
    public static String formatCachePath(String cacheName, long generation) {
        return cacheName + "/" + generation;
    }

    public static String formatCachePath(JobSubmitted job) {
        return formatCachePath(
                job.getOptions().getCacheName(), job.getCacheLookup().getGeneration());
    }

    /** {@code checkpointUri} is that of any job of the cluster. The result ends in a slash. */
    public static String formatCacheUri(String checkpointUri, String cachePath) {
        int storeUriLength = checkpointUri.lastIndexOf('/', checkpointUri.lastIndexOf('/') - 1);
        return checkpointUri.substring(0, storeUriLength)
                + "/"
                + DIRECTORY_NAME
                + "/"
                + cachePath
                + "/";
    }

    public static boolean isHit(BranchLookup lookup) {
        return lookup.hasEntry() && lookup.getMissReason().isEmpty();
    }

    /** The keys of one branch name share the first 16 digits. */
    public static String formatKeyId(CacheKey key) {
        return Identifiers.formatId(key.getNameDigest())
                + Identifiers.formatId(Hashing.xxh3_64().hashBytesToLong(key.toByteArray()));
    }

    public static String formatEntryId(CacheEntry entry) {
        return formatKeyId(entry.getKey()) + "-" + Identifiers.formatId(entry.getVersionMicros());
    }

    /** Returns the prefix of the partitions of stage {@code shapeStageIndex} of {@code entry}. */
    public static String formatStageUri(JobSubmitted job, CacheEntry entry, int shapeStageIndex) {
        return formatDataUri(job, entry) + "/" + shapeStageIndex + "/";
    }

    /**
     * Returns the directory that has the output files of {@code entry}, named as among a job's
     * attempts.
     */
    public static String formatFilesUri(JobSubmitted job, CacheEntry entry) {
        return formatDataUri(job, entry) + "/files";
    }

    private static String formatDataUri(JobSubmitted job, CacheEntry entry) {
        return formatCacheUri(job.getDefinition().getCheckpointUri(), formatCachePath(job))
                + "data/"
                + formatEntryId(entry);
    }

    public static DependencyRecordId createDependencyId(JobSubmitted job, long digest) {
        return DependencyRecordId.newBuilder()
                .setCachePath(formatCachePath(job))
                .setDigest(digest)
                .build();
    }

    /**
     * Numbers the distinct dependency records of the entries that {@code job} has found. In a
     * {@code DependencyCheck}, each counts as a stage after those of {@code StageGraph.stages}.
     */
    public static Map<Long, Integer> indexDependencyDigests(JobSubmitted job) {
        Map<Long, Integer> indexesByDigest = new LinkedHashMap<>();
        for (BranchLookup branch : job.getCacheLookup().getBranchesList()) {
            for (long digest : branch.getEntry().getDependencyDigestsList()) {
                indexesByDigest.putIfAbsent(
                        digest, job.getGraph().getStagesCount() + indexesByDigest.size());
            }
        }
        return indexesByDigest;
    }

    /** The exclusion of a branch also depends on what its functions read. */
    public static boolean needsBranchIdentities(JobOptions options) {
        return !options.getCacheName().isEmpty() || options.getMaxFailedBranchCount() > 0;
    }
}
