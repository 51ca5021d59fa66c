package io.spotline.cli.command;

import io.spotline.cli.error.ExitCode;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trace",
        description = "Prints a synthetic revocation trace of 8 hours and 1,000 slots.")
final class TraceCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "PROFILE",
            description = "calm, steady, peak, crash, shift, shortage or unequal.")
    private TraceProfile profile = TraceProfile.PEAK;

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    private long seed = 1;

    @Option(
            names = "--burst-jitter-s",
            paramLabel = "SECONDS",
            description = "Moves each burst by up to this much. Default: 0.")
    private int burstJitterSeconds;

    @Override
    public Integer call() throws IOException {
        StringBuilder text = new StringBuilder();
        TraceGenerator.generateTrace(profile, seed, burstJitterSeconds).writeTrace(text);
        System.out.print(text);
        return ExitCode.SUCCESS.getNumber();
    }
}
