package io.spotline.execution.external;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The part of a large text file that {@link ScriptText} omits. It is only searched for the start of
 * an absolute path, once for each set of top-level names. Thread-safe.
 */
final class TextRemainder {
    /** The omitted part can end a path that starts before it. */
    private static final int MAX_PATH_BYTES = 4096;

    private static final int BLOCK_BYTES = 1 << 20;

    /**
     * After this many characters of a name, a slash continues a URL or a relative path, unlike in
     * -f/path.
     */
    private static final int CONTEXT_LENGTH = 3;

    final Path file;
    private final long startOffset;
    private Set<String> searchedNames = Set.of();
    private boolean hasMatch;

    TextRemainder(Path file, long startOffset) {
        this.file = file;
        this.startOffset = startOffset;
    }

    /** Returns whether a slash precedes the name of an entry of the root directory. */
    synchronized boolean containsAbsolutePath() throws IOException {
        Set<String> rootNames =
                FileDigests.listNames(Path.of("/")).stream()
                        .map(name -> name.substring(0, findNameEnd(name, 0)))
                        .collect(Collectors.toSet());
        if (!rootNames.equals(searchedNames)) {
            hasMatch = searchFile(rootNames);
            searchedNames = rootNames;
        }
        return hasMatch;
    }

    private boolean searchFile(Set<String> rootNames) throws IOException {
        byte[] buffer = new byte[BLOCK_BYTES + MAX_PATH_BYTES];
        try (InputStream input = FileDigests.openFile(file)) {
            input.skipNBytes(startOffset - MAX_PATH_BYTES);
            int length = input.readNBytes(buffer, 0, buffer.length);
            while (length > 0) {
                if (searchBlock(new String(buffer, 0, length, ISO_8859_1), rootNames)) {
                    return true;
                }
                int overlapLength = Math.max(0, length - BLOCK_BYTES);
                System.arraycopy(buffer, BLOCK_BYTES, buffer, 0, overlapLength);
                length =
                        overlapLength
                                + input.readNBytes(
                                        buffer, overlapLength, buffer.length - overlapLength);
            }
        }
        return false;
    }

    /** Examines {@link #BLOCK_BYTES} indexes. The other characters are their context. */
    private static boolean searchBlock(String block, Set<String> rootNames) {
        for (int index = block.indexOf('/', CONTEXT_LENGTH);
                index >= 0 && index < CONTEXT_LENGTH + BLOCK_BYTES;
                index = block.indexOf('/', index + 1)) {
            if (findNameEnd(block, index - CONTEXT_LENGTH) != index
                    && rootNames.contains(
                            block.substring(index + 1, findNameEnd(block, index + 1)))) {
                return true;
            }
        }
        return false;
    }

    /** Accepts only ASCII, so that the result does not depend on the text's encoding. */
    private static int findNameEnd(String text, int startIndex) {
        int index = startIndex;
        while (index < text.length()
                && text.charAt(index) < 128
                && PathScanner.isNameCharacter(text.charAt(index))) {
            index++;
        }
        return index;
    }
}
