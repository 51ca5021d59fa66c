package io.spotline.storage.object;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Decides by its path whether a file that a glob has matched is data. */
public final class InputNames {
    public enum Kind {
        DATA,
        /** A marker or a temporary file. */
        AUXILIARY,
        /**
         * Has a leading underscore, with which Hadoop hides a name and a shell does not, or is in a
         * directory with the name of a temporary file.
         */
        AMBIGUOUS
    }

    private static final String TEMPORARY_EXTENSION =
            "\\.(tmp|_COPYING_|partial|filepart|crdownload|inprogress)";
    // A writer can fill "day=2.tmp", and then rename it to "day=2". "day=2~" is the backup of
    // "day=2" that "mv --backup" leaves.
    private static final Pattern STAGED_PARTITION_NAME =
            Pattern.compile("[^=]*=.+(~|" + TEMPORARY_EXTENSION + ")");
    private static final Pattern AUXILIARY_DIRECTORY_NAME =
            Pattern.compile("_(parts|temporary|te?mp|_MACOSX)");
    private static final Pattern AUXILIARY_NAME =
            Pattern.compile(
                    AUXILIARY_DIRECTORY_NAME
                            + "|_(SUCCESS|FAILED|manifest\\.json|metadata|common_metadata)"
                            + "|Thumbs\\.db|desktop\\.ini|~\\$.*"
                            + "|.*(~|_\\$folder\\$|"
                            + TEMPORARY_EXTENSION
                            + ")");

    // The segments that select such names on purpose, as "_old" and "*.tmp" do.
    private final List<GlobPattern> explicitPatterns;

    /** The {@code glob} has no braces. */
    public InputNames(String glob) {
        this.explicitPatterns =
                Arrays.stream(glob.split("/", -1))
                        .filter(segment -> classifyName(segment.replace("\\", "")) != Kind.DATA)
                        .map(GlobPattern::compileGlob)
                        .toList();
    }

    /** The {@code uri} of a directory ends in a slash. */
    public Kind classifyFile(String uri, long length) {
        Kind fileKind = Kind.DATA;
        String[] names = uri.split("/", -1);
        for (int index = 0; index < names.length; index++) {
            String name = names[index];
            Kind kind = index < names.length - 1 ? classifyDirectoryName(name) : classifyName(name);
            if (kind == Kind.DATA
                    || explicitPatterns.stream().anyMatch(pattern -> pattern.matchesPath(name))) {
                continue;
            }
            if (kind == Kind.AUXILIARY || length == 0) {
                return Kind.AUXILIARY;
            }
            fileKind = kind;
        }
        return fileKind;
    }

    public static boolean isAuxiliaryName(String name) {
        return AUXILIARY_NAME.matcher(name).matches();
    }

    private static Kind classifyDirectoryName(String name) {
        if (AUXILIARY_DIRECTORY_NAME.matcher(name).matches()) {
            return Kind.AUXILIARY;
        }
        boolean isData =
                name.contains("=")
                        ? !STAGED_PARTITION_NAME.matcher(name).matches()
                        : classifyName(name) == Kind.DATA;
        return isData ? Kind.DATA : Kind.AMBIGUOUS;
    }

    private static Kind classifyName(String name) {
        if (isAuxiliaryName(name)) {
            return Kind.AUXILIARY;
        }
        // "_key=value" is a partition directory.
        return name.startsWith("_") && !name.contains("=") ? Kind.AMBIGUOUS : Kind.DATA;
    }
}
