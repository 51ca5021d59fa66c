package io.spotline.cli.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.PlannedListing;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SqlQuery;
import io.spotline.protocol.message.StageGraph;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlPlannerTest {
    @Test
    void givesEachSourceTheListingThatItWasPlannedFor(@TempDir Path root) throws Exception {
        Path directory = Files.createDirectory(root.resolve("run [1]"));
        Files.writeString(directory.resolve("a.csv"), "x\n1\n");
        Files.writeString(directory.resolve("a.bed"), "chr1\t1\t2\n");
        SqlQuery.Builder query =
                SqlQuery.newBuilder()
                        .setResultFormat("json")
                        .setText("SELECT * FROM read_csv('./*.csv'), read_bed('a.bed')");
        PlanningOrder order =
                PlanningOrder.newBuilder()
                        .setWorkingDirectory(directory.toString())
                        .setSql(query)
                        .build();

        try (ObjectStore store = ObjectStores.createDefault()) {
            StageGraph graph = SqlPlanner.planOrder(order, store).getGraph();

            assertThat(graph.getPlannedListingsList())
                    .extracting(PlannedListing::getGlob)
                    .hasSize(2)
                    .hasSameElementsAs(
                            GraphSources.streamSources(graph).map(Source::getGlob).toList());
        }
    }
}
