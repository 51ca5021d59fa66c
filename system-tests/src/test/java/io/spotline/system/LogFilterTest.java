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
        // The file size limit fails every write until the log is truncated.
        // sed reports the failed write of an empty line, but not that of a short one.
        String script =
                """
                source filter.sh
                head --bytes 1024 /dev/zero >log
                (
                  trap '' XFSZ
                  ulimit -f 1
                  AWS_SECRET_ACCESS_KEY=example-secret
                  redact_output lock
                  echo
                  until [[ -s errors ]]; do ((SECONDS < 60)) || exit; sleep 0.1; done
                  truncate --size 0 log
                  echo first
                  echo second example-secret
                ) >>log 2>errors
                flock lock cat log
                """;

        assertThat(Shell.runScript(directory, script)).isEqualTo("first\nsecond [redacted]\n");
    }
}
