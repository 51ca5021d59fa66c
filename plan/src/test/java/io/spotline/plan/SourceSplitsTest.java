package io.spotline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.TaskSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceSplitsTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 1", "0, 7, 0", "1, 0, 0"})
    void listsTheLaterObjectsOnlyAtTheStartOfTheFirstTask(
            int taskIndex, long firstPosition, int expectedObjectCount) {
        InputSplit first = InputSplit.newBuilder().setUri("s3://b/1").setObjectLength(1).build();
        InputSplit second = first.toBuilder().setUri("s3://b/2").build();
        Source source =
                Source.newBuilder()
                        .addTasks(SourceTask.newBuilder().addSplits(first).setFirstObject(first))
                        .addTasks(SourceTask.newBuilder().addSplits(second))
                        .build();
        TaskSpec.Builder spec =
                TaskSpec.newBuilder().setRange(Positions.createRange(firstPosition, 9));

        SourceSplits.addSplits(source, taskIndex, spec);

        assertThat(spec.getLaterObjectsList()).hasSize(expectedObjectCount);
    }
}
