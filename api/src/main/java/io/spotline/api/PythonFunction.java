package io.spotline.api;

import java.util.regex.Pattern;

/**
 * A Python function for {@link Dataset#mapBatches}. It receives a {@code pyarrow.RecordBatch}, and
 * returns a batch, a table, a dictionary of columns, a pandas frame, or an iterable of those. A
 * class is instantiated once per interpreter, and the instance is called.
 *
 * @param definition {@code module:name}, or a function that the Python package has serialized
 * @param interpreter starts Python. Its side files can be imported, and its timeout applies to each
 *     batch.
 * @param batchRowCount the most rows of a batch, which also ends at the {@code batchBytes} of
 *     {@code interpreter} and at {@link #MAX_BATCH_BYTES}
 */
public record PythonFunction(String definition, Command interpreter, int batchRowCount) {
    /** At this size, a batch's process costs less than its rows' conversion. */
    public static final long MAX_BATCH_BYTES = 16 << 20;

    private static final Pattern DEFINITION =
            Pattern.compile("(?U)[\\w.]+:[\\w.]+|cloudpickle/\\d+\\.\\d+/[A-Za-z0-9+/=]+");

    public PythonFunction {
        if (!DEFINITION.matcher(definition).matches()) {
            throw new IllegalArgumentException(
                    "the Python function \"%.40s\" must have the form module:name"
                            .formatted(definition));
        }
        if (batchRowCount < 1) {
            throw new IllegalArgumentException(
                    "batchRowCount=" + batchRowCount + " must be positive");
        }
    }

    /** A function that the workers' {@code python3} runs. */
    public static PythonFunction create(String definition) {
        return create(definition, Command.create("python3"));
    }

    public static PythonFunction create(String definition, Command interpreter) {
        return new PythonFunction(definition, interpreter, Integer.MAX_VALUE);
    }

    public PythonFunction withBatchRows(int batchRowCount) {
        return new PythonFunction(definition, interpreter, batchRowCount);
    }
}
