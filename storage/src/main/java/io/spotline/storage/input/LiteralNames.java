package io.spotline.storage.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.storage.object.GlobPattern;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the files that a path names if its brackets or braces are meant as characters, as in a
 * sample sheet.
 */
final class LiteralNames {
    private static final int MAX_NAME_BYTES = 255;
    private static final int MAX_URI_BYTES = 1024;
    private static final Pattern ESCAPE_OR_BRACKET = Pattern.compile("\\\\.|\\[", Pattern.DOTALL);
    // A prefix without wildcards, and the rest of a name from a pair of braces on.
    private static final Pattern BRACED_NAME =
            Pattern.compile(
                    "((?:\\\\.|[^\\\\*?\\[{])*+)(\\{[^/*?}]*+}[^/*?]*+)(?=/|$)", Pattern.DOTALL);

    private LiteralNames() {}

    /**
     * Returns the {@code uris} in {@code directoryUri} that {@code glob} matches only with literal
     * brackets.
     */
    static List<String> selectBracketedUris(String directoryUri, String glob, Set<String> uris) {
        String escapedGlob =
                ESCAPE_OR_BRACKET
                        .matcher(glob)
                        .replaceAll(match -> match.group().equals("[") ? "\\\\[" : "$0");
        if (escapedGlob.equals(glob)) {
            return List.of();
        }
        GlobPattern pattern = GlobPattern.compileGlob(glob);
        GlobPattern literalPattern = GlobPattern.compileGlob(escapedGlob);
        return uris.stream()
                .filter(
                        uri -> {
                            String path = uri.substring(directoryUri.length());
                            return literalPattern.matchesPath(path) && !pattern.matchesPath(path);
                        })
                .toList();
    }

    /**
     * Throws {@link IllegalArgumentException} if a file or directory has the first braces of {@code
     * glob} in its name.
     */
    static void checkBraces(ObjectStore store, String glob) throws IOException {
        Matcher parts = BRACED_NAME.matcher(glob);
        if (!parts.lookingAt()) {
            return;
        }
        String uri = GlobPattern.compileGlob(parts.group(1)).literalPrefix() + parts.group(2);
        if (uri.getBytes(UTF_8).length > MAX_URI_BYTES
                || uri.substring(uri.lastIndexOf('/') + 1).getBytes(UTF_8).length
                        > MAX_NAME_BYTES) {
            return;
        }
        try {
            if ((parts.end() == glob.length() && store.findObject(uri).isPresent())
                    || store.containsEntry(uri + "/", /* recursive= */ false, _ -> true)) {
                throw new IllegalArgumentException(
                        "glob=%s would skip %s, whose name has braces, which are alternatives in a glob; write \\{ for the character"
                                .formatted(glob, uri));
            }
        } catch (StoreAccessDeniedException _) {
            // A policy can allow only the prefixes of the alternatives.
        }
    }
}
