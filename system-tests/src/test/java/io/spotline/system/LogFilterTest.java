package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFilterTest {
    @Test
    void keepsTheLinesAfterAFailedWrite(@TempDir Path directory) throws Exception {
        Files.copy(Path.of("../bin/redact-output.sh"), directory.resolve("filter.sh"));
        // The file size limit fails every write until the log is truncated. A filter can report
        // the failure only at a later line, and the last "lost" can follow the truncation.
        String script =
                """
                source filter.sh
                head --bytes 1024 /dev/zero >log
                (
                  trap '' XFSZ
                  ulimit -f 1
                  AWS_SECRET_ACCESS_KEY=example-secret
                  redact_output lock
                  until [[ -s errors ]]; do ((SECONDS < 60)) || exit; echo lost; sleep 0.5; done
                  truncate --size 0 log
                  echo first
                  echo second example-secret
                ) >>log 2>errors
                flock lock grep -vx lost log
                """;

        assertThat(Shell.runScript(directory, script)).isEqualTo("first\nsecond [redacted]\n");
    }
}
