package io.spotline.execution.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Lists the shared libraries that the dynamic linker loads for an ELF file. */
final class SharedLibraries {
    private static final Pattern LIBRARY_PATH = Pattern.compile("(/.*) \\(0x");
    private static final FileCache<List<String>> LIBRARIES = new FileCache<>(/* isSoft= */ false);

    private SharedLibraries() {}

    /** Like {@link #listLibraries}, once for each version of {@code program} and its directory. */
    static List<String> listInstalledLibraries(Path program) throws IOException {
        return LIBRARIES.getValue(
                List.of(program, program.resolveSibling(".")), () -> listLibraries(program));
    }

    static List<String> listLibraries(Path program) throws IOException {
        Process process =
                new ProcessBuilder("ldd", program.toRealPath().toString())
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start();
        try (InputStream output = process.getInputStream()) {
            String listing = new String(output.readAllBytes(), UTF_8);
            // Status 1 reports a statically linked program.
            int exitStatus = process.onExit().join().exitValue();
            if (exitStatus > 1) {
                throw new IOException(
                        "ldd %s ended with exitStatus=%d".formatted(program, exitStatus));
            }
            return LIBRARY_PATH.matcher(listing).results().map(match -> match.group(1)).toList();
        }
    }
}
