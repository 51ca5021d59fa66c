package io.spotline.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.protocol.message.StageGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The permissions are a predicate, because no mode denies root a file. */
class AccessProbesTest {
    @TempDir Path directory;

    private static StageGraph createGraph(Path branchInput) {
        StageGraph.Builder graph = StageGraph.newBuilder();
        graph.addBranchesBuilder()
                .addSourcesBuilder()
                .addTasksBuilder()
                .addSplitsBuilder()
                .setUri("file://" + branchInput);
        return graph.build();
    }

    @Test
    void refusesAnUnreadableLocalInputOfABranch() throws IOException {
        StageGraph graph = createGraph(Files.createFile(directory.resolve("S4.txt")));

        assertThatThrownBy(() -> AccessProbes.checkLocalInputs(graph, _ -> false))
                .hasMessageContaining("S4.txt cannot be read");
    }

    @Test
    void acceptsAnInputThatOnlyTheWorkersMayHave() {
        StageGraph graph = createGraph(directory.resolve("absent.txt"));

        assertThatCode(() -> AccessProbes.checkLocalInputs(graph, _ -> false))
                .doesNotThrowAnyException();
    }
}
