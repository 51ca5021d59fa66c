package io.spotline.sql.runtime;

import io.spotline.api.Command;
import io.spotline.api.PythonFunction;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Builds a Python function from constants of a generated class. */
public final class BatchFunctions {
    private BatchFunctions() {}

    public static PythonFunction createFunction(
            Object[] definitionParts, Command interpreter, int batchRowCount) {
        return new PythonFunction(
                String.join("", listStrings(definitionParts)), interpreter, batchRowCount);
    }

    public static Command createInterpreter(
            String program,
            Object[] sideFileGlobs,
            int coreCount,
            long memoryBytes,
            long timeoutSeconds,
            boolean isTraced,
            boolean isDeterministic,
            String environmentUri) {
        return new Command(
                List.of(program),
                listStrings(sideFileGlobs),
                Command.DEFAULT_BATCH_BYTES,
                coreCount,
                memoryBytes,
                Duration.ofSeconds(timeoutSeconds),
                List.of(),
                isTraced,
                isDeterministic,
                environmentUri);
    }

    private static List<String> listStrings(Object[] values) {
        return Arrays.stream(values).map(String.class::cast).toList();
    }
}
