package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.Installation;
import io.spotline.storage.object.LocalFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the code blocks of the tutorial, and expects its text blocks in their output. */
class TutorialIT {
    private static final Path PAGE = Path.of("../docs/guide/tutorial.md");
    private static final Pattern CODE_BLOCK =
            Pattern.compile("(?:`([^`\n]+)`:\n\n)?```(sh|java|text)\n(.*?)```", Pattern.DOTALL);

    @Test
    void runsBothNights(@TempDir Path directory) throws Exception {
        // The user's own repository must neither supply nor receive this build's API.
        Path repository = Path.of("target", "tutorial-repository").toAbsolutePath();
        LocalFiles.deleteTree(repository.resolve("io/spotline"));
        StringBuilder script =
                new StringBuilder(
                        "mvn() { command mvn -B -Dmaven.repo.local=\"$REPOSITORY\" \"$@\"; }\n");
        List<String> expectedTexts = new ArrayList<>();
        for (MatchResult block : CODE_BLOCK.matcher(Files.readString(PAGE)).results().toList()) {
            switch (block.group(2)) {
                case "sh" -> script.append(block.group(3));
                case "java" ->
                        script.append(
                                "cat >%s <<'END'\n%sEND\n"
                                        .formatted(block.group(1), block.group(3)));
                default -> expectedTexts.add(block.group(3));
            }
        }
        Launcher shell =
                new Launcher(directory)
                        .setScript(Path.of("bash"))
                        .setVariable("REPOSITORY", repository.toString())
                        .setVariable(
                                "PATH",
                                Installation.getLauncher().getParent()
                                        + ":"
                                        + System.getenv("PATH"));

        try {
            assertThat(shell.checkCommand("-ec", script).output())
                    .containsSubsequence(expectedTexts);
        } finally {
            new Launcher(directory).runCommand("cluster", "down", "--delete");
        }
    }
}
