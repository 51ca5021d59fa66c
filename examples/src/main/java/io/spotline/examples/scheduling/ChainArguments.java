package io.spotline.examples.scheduling;

import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;

/** The arguments that {@link HashChain} and {@link ReduceChain} share, with their defaults. */
record ChainArguments(long rowCount, int roundCount, int stageCount) {
    static ChainArguments parseArguments(Pipeline pipeline) {
        return new ChainArguments(
                Arguments.parseLong("rows", pipeline.getArgument("rows")),
                Arguments.parsePositiveInt("rounds", pipeline.getArgument("rounds", "50000")),
                Arguments.parsePositiveInt("stages", pipeline.getArgument("stages", "45")));
    }
}
