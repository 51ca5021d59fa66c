package io.spotline.execution.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LegacyProgramDigesterTest {
    private static final long DIGEST_OF_0_3_0 = 6286014736071123005L;

    @Test
    void equalsTheDigestOfRelease030UntilTheScriptChanges(@TempDir Path directory)
            throws IOException {
        Path script = Files.writeString(directory.resolve("score.py"), "print(1)");
        List<String> arguments = List.of(script.toString(), "--limit=1");
        assertThat(LegacyProgramDigester.digestPrograms(arguments)).isEqualTo(DIGEST_OF_0_3_0);

        Files.writeString(script, "print(2)");
        assertThat(LegacyProgramDigester.digestPrograms(arguments)).isNotEqualTo(DIGEST_OF_0_3_0);
    }
}
