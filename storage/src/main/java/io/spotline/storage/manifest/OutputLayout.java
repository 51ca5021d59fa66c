package io.spotline.storage.manifest;

import io.spotline.storage.object.StorageUris;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names of a job's attempts and of its published files. */
public final class OutputLayout {
    public static final String MANIFEST_NAME = "_manifest.json";

    public static final String S3_ATTEMPTS_DIRECTORY = "_parts";

    private static final int MIN_DIGIT_COUNT = 5;

    private OutputLayout() {}

    /**
     * Returns the URI to which one attempt writes its part file. It ends in the part's file name
     * because a job that reads an S3 output reads these objects.
     *
     * @param objectId unique to the attempt
     */
    public static String getAttemptUri(
            String outputUri,
            long jobId,
            String outputName,
            String fileSuffix,
            int partitionIndex,
            long objectId) {
        String directory = outputName + "/" + HexFormat.of().toHexDigits(objectId);
        return StorageUris.joinUri(
                getAttemptsUri(outputUri, jobId),
                formatPath(directory, partitionIndex, MIN_DIGIT_COUNT, fileSuffix));
    }

    /**
     * Returns {@code <outputName>/part-00000<fileSuffix>}. More than 100,000 partitions get more
     * digits, so that name order is always partition order.
     */
    public static String getFinalPath(
            String outputName, String fileSuffix, int partitionIndex, int partitionCount) {
        int digitCount = Math.max(MIN_DIGIT_COUNT, Integer.toString(partitionCount - 1).length());
        return formatPath(outputName, partitionIndex, digitCount, fileSuffix);
    }

    /** Returns the directory of all attempts of a job: inside an S3 output, beside a local one. */
    public static String getAttemptsUri(String outputUri, long jobId) {
        String jobName = HexFormat.of().toHexDigits(jobId);
        if (StorageUris.isS3Uri(outputUri)) {
            return StorageUris.joinUri(outputUri, S3_ATTEMPTS_DIRECTORY + "/" + jobName);
        }
        Path outputDirectory = StorageUris.getPath(outputUri);
        String outputHash =
                HexFormat.of()
                        .toHexDigits(
                                StorageUris.getFileName(outputDirectory.toString()).hashCode());
        return StorageUris.formatFileUri(
                outputDirectory.resolveSibling(".spotline-" + jobName + "-" + outputHash));
    }

    /** Returns a test for the URIs that {@link #getAttemptUri} gives the job of {@code commit}. */
    public static Predicate<String> createAttemptMatcher(OutputCommit commit) {
        String outputsRegex =
                commit.outputs().stream()
                        .map(
                                output ->
                                        Pattern.quote(output.name())
                                                + getAttemptRegex(output.fileSuffix()))
                        .collect(Collectors.joining("|", "/(", ")"));
        // The commit lacks an output that only failed branches have written.
        if (!commit.failedBranches().isEmpty()) {
            String namesRegex =
                    commit.outputs().stream()
                            .map(output -> Pattern.quote(output.name()))
                            .collect(Collectors.joining("|"));
            outputsRegex =
                    "(%s|/(?!(%s)/)[^/]+%s)"
                            .formatted(outputsRegex, namesRegex, getAttemptRegex(FileLists.SUFFIX));
        }
        String attemptsUri = getAttemptsUri(commit.outputUri(), commit.jobId());
        return Pattern.compile(Pattern.quote(attemptsUri) + outputsRegex).asMatchPredicate();
    }

    /**
     * Returns a test for the URIs of the job's segments and of files in its attempt directories.
     */
    public static Predicate<String> createAttemptMatcher(String outputUri, long jobId) {
        return Pattern.compile(
                        Pattern.quote(getAttemptsUri(outputUri, jobId))
                                + "/[^/]+"
                                + getAttemptRegex(FileLists.SUFFIX))
                .asMatchPredicate();
    }

    private static String getAttemptRegex(String fileSuffix) {
        return fileSuffix.equals(FileLists.SUFFIX)
                ? "/([0-9a-f]{16}|" + FileLists.SEGMENTS_DIRECTORY + ")/(?s:.+)"
                : "/[0-9a-f]{16}/part-[0-9]+" + Pattern.quote(fileSuffix);
    }

    public static String getManifestUri(String outputUri) {
        return StorageUris.joinUri(outputUri, MANIFEST_NAME);
    }

    private static String formatPath(
            String directory, int partitionIndex, int digitCount, String fileSuffix) {
        String format = "%s/part-%0" + digitCount + "d%s";
        String path = String.format(Locale.ROOT, format, directory, partitionIndex, fileSuffix);
        if (!StorageUris.isContainedPath(path) || fileSuffix.contains("/")) {
            throw new IllegalArgumentException(
                    "the output name and file suffix give the invalid relative path " + path);
        }
        return path;
    }
}
