package io.spotline.execution.plan;

import io.spotline.format.source.PinnedInputs;
import io.spotline.protocol.message.JobStart;
import io.spotline.storage.object.ObjectStore;
import java.util.Map;

/** Where {@code Job.define} runs, which decides what it reads and what is checked afterwards. */
public sealed interface DefinitionContext {
    Map<String, String> arguments();

    PinnedInputs createPinnedInputs();

    /** The only definition of a job that runs in this process, so there is nothing to compare. */
    record Local(Map<String, String> arguments, ObjectStore store) implements DefinitionContext {
        @Override
        public PinnedInputs createPinnedInputs() {
            return new PinnedInputs(store);
        }
    }

    /**
     * The definition whose files and digests are submitted.
     *
     * @param identifiesBranches whether the graph gets what the keys of a result cache need
     */
    record Client(Map<String, String> arguments, ObjectStore store, boolean identifiesBranches)
            implements DefinitionContext {
        @Override
        public PinnedInputs createPinnedInputs() {
            return new PinnedInputs(store);
        }
    }

    /** A repetition, which must equal the submitted definition. */
    record Worker(JobStart start) implements DefinitionContext {
        @Override
        public Map<String, String> arguments() {
            return start.getDefinition().getArgumentsMap();
        }

        @Override
        public PinnedInputs createPinnedInputs() {
            return new PinnedInputs(start.getGraph().getPinnedInputsList());
        }
    }
}
