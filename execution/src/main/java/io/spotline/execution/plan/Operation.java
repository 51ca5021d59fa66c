package io.spotline.execution.plan;

import io.spotline.execution.operator.Aggregation;
import io.spotline.execution.operator.JoinDefinition;
import io.spotline.execution.operator.JoinReader;
import io.spotline.execution.operator.KeyDefinition;
import io.spotline.execution.operator.OperatorFactory;
import io.spotline.execution.operator.OutputFactory;
import io.spotline.execution.operator.PartitionedLookup;
import io.spotline.execution.operator.StageReader;
import io.spotline.protocol.message.Gather;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a node does, as far as the planner must know. Parents are datasets unless stated. */
sealed interface Operation {
    /** The parents, if any, are datasets that the reader loads as its first inputs. */
    record Read(Source source, StageReader<?> reader) implements Operation {}

    /** What a narrow operator carries from one record to the next. */
    enum State {
        NONE,
        /** Only the ordinal of the record, which decides whether there is one result or none. */
        ORDINAL,
        PER_BATCH,
        PER_PARTITION
    }

    /**
     * A second parent is the dataset that the operator loads as a table.
     *
     * @param lookup null unless that table can be partitioned instead of broadcast
     */
    record Narrow(
            OperatorFactory<?, ?> factory, State state, @Nullable PartitionedLookup<?, ?, ?> lookup)
            implements Operation {
        Narrow(OperatorFactory<?, ?> factory, State state) {
            this(factory, state, null);
        }
    }

    /** A narrow operator that needs its parent's record counts, under the given summary id. */
    record Index(IntFunction<OperatorFactory<?, ?>> createFactory) implements Operation {}

    record Union() implements Operation {}

    /** In a branch, a dataset that a stage outside the branch stores. */
    record Shared(Node origin) implements Operation {}

    /** One dataset of each branch of a scatter. */
    record Gathered(Supplier<Gather> getGather) implements Operation {}

    /**
     * Has its parents stored for readers in another graph. It is no dataset.
     *
     * @param createStages receives the indexes of the parents' stages and the next free index, and
     *     returns the stages to add there
     */
    record Export(BiFunction<List<Integer>, Integer, List<Stage>> createStages)
            implements Operation {}

    /** Returns whether the node is planned even though no other node reads it. */
    default boolean isTerminal() {
        return this instanceof Write || this instanceof Export;
    }

    record Repartition() implements Operation {}

    record Sort(KeyDefinition<?, ?> key) implements Operation {}

    /** A hash shuffle. It is not a dataset, and is the parent of the next four operations. */
    record Shuffle(KeyDefinition<?, ?> key, boolean hasUnchangedKeys) implements Operation {}

    /** Needs no user function, so each consumer reads the shuffle instead of a stored copy. */
    record Values(StageReader<?> reader) implements Operation {}

    record Keyed(StageReader<?> reader) implements Operation {}

    /** Treats each left record alone, so several tasks can share the left records of a key. */
    record Join(JoinReader<?, ?, ?, ?> reader) implements Operation {
        JoinDefinition<?, ?, ?> definition() {
            return reader.join();
        }

        boolean hasRightOrder() {
            return reader.rightKey().valueOrder() != null;
        }
    }

    record Aggregate(Aggregation<?, ?, ?, ?> aggregation) implements Operation {}

    record Write(String outputName, String fileSuffix, OutputFactory<?> factory)
            implements Operation {}
}
