package io.spotline.cli.option;

import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The arguments and settings of a job. */
public final class SubmissionOptions {
    @Option(names = "--input", paramLabel = "URI", description = "Short for --arg input=URI.")
    private @Nullable String input;

    // Not a Map, because picocli interprets quotes when it splits an entry.
    @Option(names = "--arg", paramLabel = "KEY=VALUE", description = "An argument of the job.")
    private List<String> arguments = new ArrayList<>();

    @Option(names = "--name", description = "The job's name. Default: the class name.")
    private String name = "";

    @Option(
            names = "--min-workers",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "The job stalls below this many workers. Default: the cluster's setting.")
    private int minWorkerCount;

    @Option(
            names = "--verify-determinism",
            description =
                    "Runs each task on two workers, and names the operator whose results differ.")
    private boolean verifiesDeterminism;

    @Option(
            names = "--idle-timeout",
            paramLabel = "DURATION",
            description =
                    "Fails a task that has no record and uses no CPU for this long. Default: 30m.")
    private @Nullable Duration idleTimeout;

    @Option(
            names = "--record-timeout",
            paramLabel = "DURATION",
            description = "Fails a task that computes this long without a record. Default: 6h.")
    private @Nullable Duration recordTimeout;

    @Option(
            names = "--priority",
            paramLabel = "N",
            description = "A free slot goes to the job with the highest priority. Default: 0.")
    private int priority;

    @Option(
            names = "--max-failed-branches",
            paramLabel = "N",
            description =
                    "Publishes the output without up to N branches that fail by their own input or code. Default: 0.")
    private int maxFailedBranchCount;

    @Mixin private PolicyOption policyOption = new PolicyOption();
    @Mixin private JobLimitOptions limitOptions = new JobLimitOptions();
    @Mixin private RetentionOptions retentionOptions = new RetentionOptions();

    private Map<String, String> parseArguments() {
        Map<String, String> allArguments = new LinkedHashMap<>();
        for (String argument : arguments) {
            String[] keyAndValue = argument.split("=", 2);
            if (keyAndValue.length < 2) {
                throw new IllegalArgumentException(
                        "--arg " + argument + " must have the form KEY=VALUE");
            }
            allArguments.put(keyAndValue[0], keyAndValue[1]);
        }
        if (input != null && allArguments.put("input", input) != null) {
            throw new IllegalArgumentException("--input and --arg input=... exclude each other");
        }
        return allArguments;
    }

    /** Plans the job, whose definition loads its files from {@code store}. */
    public JobSubmission planJob(Path jar, String className, String output, ObjectStore store)
            throws IOException {
        return JobSubmission.planJob(
                jar, createRequest().setClassName(className).setOutputUri(output).build(), store);
    }

    /** Returns a request with only these options. */
    public SubmitRequest.Builder createRequest() {
        JobOptions options =
                retentionOptions
                        .addOptions(limitOptions.createJobOptions())
                        .setPolicy(policyOption.getPolicy().getName())
                        .setMinWorkerCount(minWorkerCount)
                        .setPriority(priority)
                        .setMaxFailedBranchCount(maxFailedBranchCount)
                        .setIdleTimeoutSeconds(convertTimeout("--idle-timeout", idleTimeout))
                        .setRecordTimeoutSeconds(convertTimeout("--record-timeout", recordTimeout))
                        .build();
        return SubmitRequest.newBuilder()
                .setName(name)
                .putAllArguments(parseArguments())
                .setOptions(options)
                .setVerifyDeterminism(verifiesDeterminism);
    }

    /** Returns seconds, or 0 for the default. */
    private static double convertTimeout(String optionName, @Nullable Duration timeout) {
        if (timeout != null && timeout.toMillis() == 0) {
            throw new IllegalArgumentException(optionName + " must be longer than 0s");
        }
        return timeout == null ? 0 : timeout.toMillis() / 1e3;
    }
}
