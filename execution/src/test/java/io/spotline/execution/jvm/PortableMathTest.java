package io.spotline.execution.jvm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.local.LocalRunner;
import java.awt.geom.AffineTransform;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link LocalRunner} in JVMs with the options of a user's test. */
class PortableMathTest {
    private static final String AGENT_WARNING = "agent has been loaded dynamically";

    @TempDir private Path directory;

    /** Loaded only by a task. */
    static final class Library {
        static double computeProbability(double score) {
            return Math.pow(10, -score / 10);
        }
    }

    /** Writes each argument for which a result differs from that of {@link StrictMath}. */
    public static final class DifferenceJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.range(1)
                    .flatMap(
                            Double.class,
                            (_, output) -> {
                                for (int index = 1; index < 2000; index++) {
                                    if (hasDifferentResult(index / 37.0)) {
                                        output.emit(index / 37.0);
                                    }
                                }
                            })
                    .writeTsv("differences");
        }

        private static boolean hasDifferentResult(double x) {
            DoubleUnaryOperator reference = Math::log10;
            return Math.exp(x) != StrictMath.exp(x)
                    || reference.applyAsDouble(x) != StrictMath.log10(x)
                    || Library.computeProbability(x) != StrictMath.pow(10, -x / 10)
                    || AffineTransform.getRotateInstance(x).getShearY() != StrictMath.sin(x);
        }

        public static void main(String[] arguments) throws Exception {
            LocalRunner.runJob(new DifferenceJob(), Map.of(), Path.of(arguments[0]));
        }
    }

    @Test
    void givesResultsOfStrictMathWithoutJvmOptions() throws Exception {
        String log = runJob();

        assertThat(directory.resolve("differences/part-00000.tsv")).as(log).isEmptyFile();
    }

    @Test
    void loadsNoAgentWithTheOptionsOfTheTemplate() throws Exception {
        assertThat(Files.readString(Path.of("../template/pom.xml")))
                .contains(PortableMath.JVM_OPTIONS);

        assertThat(runJob(PortableMath.JVM_OPTIONS.split(" "))).doesNotContain(AGENT_WARNING);
        assertThat(directory.resolve("differences/part-00000.tsv")).isEmptyFile();
    }

    @Test
    void namesTheOptionsIfAgentsAreForbidden() throws Exception {
        assertThat(runJob("-XX:-EnableDynamicAgentLoading")).contains(PortableMath.JVM_OPTIONS);
        assertThat(directory.resolve("differences")).doesNotExist();
    }

    /** Returns what the JVM has printed. */
    private String runJob(String... jvmOptions) throws Exception {
        List<String> command =
                new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        command.addAll(List.of(jvmOptions));
        command.addAll(
                List.of(
                        "-cp",
                        System.getProperty("java.class.path"),
                        DifferenceJob.class.getName(),
                        directory.toString()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String log = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return log;
    }
}
