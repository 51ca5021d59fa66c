package io.spotline.storage.input;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.object.GlobPattern;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides whether a glob could match below a dangling link or a name that is not UTF-8. */
final class UnresolvedEntries {
    /** Excludes extensions that directories of part files often have, such as csv and parquet. */
    private static final Pattern FILE_EXTENSION =
            Pattern.compile(
                    "\\.(log|out|err|pid|lock|sock|md|pdf|html|png|jpg|xlsx?|docx?|sh|py|jar|so|ya?ml|conf|cfg"
                            + "|txt|tar|zip|b?gz|bz2|xz|zst|bam|cram|sam|vcf|bcf|bed|gtf|gff3?|fa|fna|fasta|fq|fastq"
                            + "|dict|bai|crai|csi|tbi|fai|gzi|md5|sha256)$");

    private final Path directory;
    private final String glob;
    private final GlobPattern pattern;

    /** {@code glob} has no braces, and is relative to the local {@code directoryUri}. */
    UnresolvedEntries(String directoryUri, String glob) {
        directory = StorageUris.getPath(directoryUri);
        this.glob = glob;
        pattern = GlobPattern.compileGlob(glob);
    }

    static boolean isDanglingLink(Path path) {
        return Files.isSymbolicLink(path) && !Files.exists(path);
    }

    /** {@code uri} is a listed entry that is neither a regular file nor a directory. */
    boolean mayContainMatch(String uri) throws IOException {
        return DirectoryObjectStore.runOperation(uri, this::searchEntriesNamed);
    }

    /** Only a listing gives the original bytes of a name that is not UTF-8. */
    private boolean searchEntriesNamed(Path decodedPath) throws IOException {
        for (Path entry : LocalFiles.listChildren(LocalFiles.getParent(decodedPath))) {
            if (entry.toString().equals(decodedPath.toString()) && searchEntry(entry)) {
                return true;
            }
        }
        return false;
    }

    private boolean searchEntry(Path entry) throws IOException {
        String path = directory.relativize(entry).toString();
        if (pattern.matchesPath(path)) {
            return true;
        }
        if (isDanglingLink(entry)) {
            return mayBeDirectory(entry);
        }
        if (!Files.isDirectory(entry)) {
            return false;
        }
        // A link can form a cycle, so its content is not searched.
        if (Files.isSymbolicLink(entry) || pattern.matchesPath(path + "/")) {
            return true;
        }
        for (Path child : LocalFiles.listChildren(entry)) {
            if (searchEntry(child)) {
                return true;
            }
        }
        return false;
    }

    /** The type of an absent target is unknown, so only a file's extension excludes it. */
    private boolean mayBeDirectory(Path danglingLink) {
        Matcher extension = FILE_EXTENSION.matcher(danglingLink.toString());
        return !extension.find() || glob.contains(extension.group() + "/");
    }
}
