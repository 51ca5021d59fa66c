package io.spotline.cli.option;

import io.spotline.scheduler.PolicyKind;
import picocli.CommandLine.Option;

/** Selects the protection policy. */
public final class PolicyOption {
    @Option(
            names = "--policy",
            paramLabel = "NAME",
            description =
                    "adaptive (default); none (default of run and a local sql without --trace or"
                            + " --state-directory); or for comparison adaptive-direct, adaptive-grid,"
                            + " lineage, checkpoint-all, young-daly, checkpoint-only, copies-2 or copies-3.")
    private PolicyKind policy = PolicyKind.ADAPTIVE;

    public PolicyKind getPolicy() {
        return policy;
    }
}
