package io.spotline.storage.object;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The URIs {@code s3://bucket/key} and {@code file:///absolute/path}.
 *
 * <p>Keys and paths are literal, as in the AWS CLI: nothing is percent-encoded, and a space, {@code
 * %}, {@code ?} or {@code #} stands for itself. Do not pass these strings to {@link java.net.URI},
 * and use {@link #formatFileUri} instead of {@link Path#toUri}.
 */
public final class StorageUris {
    /** The order of UTF-8 bytes, in which S3 lists keys. */
    public static final Comparator<String> NAME_ORDER = StorageUris::compareCodePoints;

    private static final String S3_SCHEME = "s3://";
    private static final String FILE_SCHEME = "file://";
    private static final Pattern ANY_SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*://");
    private static final Pattern BUCKET_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

    private static final Pattern LAST_PARENT_SEGMENT =
            Pattern.compile("((?:.*/)?\\.\\.)((?:/.*)?)", Pattern.DOTALL);

    private StorageUris() {}

    /**
     * Converts a user's path or URI to an absolute URI without a trailing slash.
     *
     * @throws IllegalArgumentException if {@code text} is empty or has an unsupported scheme
     */
    public static String resolveUri(String text, Path workingDirectory) {
        if (isS3Uri(text)) {
            getBucket(text);
            return text.replaceFirst("/+$", "");
        }
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the path is empty");
        }
        Path path = ANY_SCHEME.matcher(text).lookingAt() ? getPath(text) : Path.of(text);
        return formatFileUri(workingDirectory.resolve(path));
    }

    /**
     * Like {@link #resolveUri} for a glob; wildcards in {@code workingDirectory} are escaped. A
     * trailing slash stays, because it selects only directories.
     */
    public static String resolveGlob(String text, Path workingDirectory) {
        String glob = resolveGlobPath(text, workingDirectory);
        return text.endsWith("/") ? joinUri(glob, "") : glob;
    }

    private static String resolveGlobPath(String text, Path workingDirectory) {
        Matcher parts = LAST_PARENT_SEGMENT.matcher(text);
        if (!isS3Uri(text) && parts.matches()) {
            GlobPattern prefix = GlobPattern.compileGlob(parts.group(1));
            if (!prefix.isLiteral()
                    || !GlobPattern.expandBraces(text).getFirst().startsWith(parts.group(1))) {
                throw new IllegalArgumentException(
                        "glob=" + text + " has '..' after a wildcard or a brace");
            }
            return resolveUri(
                    escapeGlob(resolveUri(prefix.literalPrefix(), workingDirectory))
                            + parts.group(2),
                    workingDirectory);
        }
        String directory = workingDirectory.toAbsolutePath().toString();
        return resolveUri(text, Path.of(escapeGlob(directory)));
    }

    /** Returns a glob that matches exactly {@code text}. */
    public static String escapeGlob(String text) {
        return text.replaceAll("[\\\\*?\\[\\]{}]", "\\\\$0");
    }

    public static String formatFileUri(Path path) {
        return FILE_SCHEME + normalizePath(path);
    }

    /**
     * Returns an absolute path. As in the kernel, {@code LINK/..} is the parent of LINK's target.
     */
    public static Path normalizePath(Path path) {
        Path normalized = Path.of("/");
        for (Path name : path.toAbsolutePath()) {
            if (name.toString().equals("..") && Files.isSymbolicLink(normalized)) {
                try {
                    normalized = normalized.toRealPath();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            normalized = normalized.resolve(name).normalize();
        }
        return normalized;
    }

    /** Joins with exactly one slash. */
    public static String joinUri(String directoryUri, String relativePath) {
        return directoryUri + (directoryUri.endsWith("/") ? "" : "/") + relativePath;
    }

    /** Returns the text after the last slash. */
    public static String getFileName(String uri) {
        return uri.substring(uri.lastIndexOf('/') + 1);
    }

    public static boolean isS3Uri(String uri) {
        return uri.startsWith(S3_SCHEME);
    }

    /** Throws {@link IllegalArgumentException} unless {@code uri} is an absolute file URI. */
    public static Path getPath(String uri) {
        if (!uri.startsWith(FILE_SCHEME + "/")) {
            throw new IllegalArgumentException(
                    "uri=" + uri + " is neither s3://bucket/key nor file:///absolute/path");
        }
        return Path.of(uri.substring(FILE_SCHEME.length()));
    }

    /** Throws {@link IllegalArgumentException} unless {@code uri} is an S3 URI. */
    public static String getBucket(String uri) {
        String bucket = isS3Uri(uri) ? uri.substring(S3_SCHEME.length()).split("/", 2)[0] : "";
        if (!BUCKET_NAME.matcher(bucket).matches()) {
            throw new IllegalArgumentException(
                    "uri=" + uri + " has no valid bucket name; expected s3://bucket/key");
        }
        return bucket;
    }

    /** Returns the key of an S3 URI; empty for the bucket itself. */
    public static String getKey(String uri) {
        int keyOffset = S3_SCHEME.length() + getBucket(uri).length() + 1;
        return uri.substring(Math.min(keyOffset, uri.length()));
    }

    /**
     * Returns whether {@code path} names an entry strictly inside any directory it is joined to.
     */
    public static boolean isContainedPath(String path) {
        for (String segment : path.split("/", -1)) {
            if (segment.isEmpty() || segment.equals(".") || segment.equals("..")) {
                return false;
            }
        }
        return path.indexOf('\0') < 0;
    }

    private static int compareCodePoints(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int index = 0; index < commonLength; index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    /** Resolves the symbolic links in a local {@code uri}, whose last names may be absent. */
    public static String resolveLinks(String uri) throws IOException {
        if (isS3Uri(uri)) {
            return uri;
        }
        Path path = getPath(uri);
        Path ancestor = LocalFiles.findExistingAncestor(path);
        return formatFileUri(ancestor.toRealPath().resolve(ancestor.relativize(path)));
    }
}
