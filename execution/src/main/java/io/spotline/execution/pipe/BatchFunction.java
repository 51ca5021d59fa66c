package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.spotline.api.Command;
import io.spotline.api.PythonFunction;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.format.arrow.ArrowType;

/** A Python function with the types of its rows. Equal ones share their interpreters. */
public record BatchFunction<T, R>(PythonFunction python, Class<T> inputType, Class<R> resultType) {
    /** Returns the interpreter's command, with the size at which a batch ends. */
    public Command getCommand() {
        Command command = python.interpreter();
        return command.withBatchBytes(
                Math.min(command.batchBytes(), PythonFunction.MAX_BATCH_BYTES));
    }

    /**
     * Returns what affects the output besides the command's description. Libraries add in another
     * order with more threads, so the core count is included.
     */
    public String describeFunction() {
        String text =
                String.join(
                        " ",
                        python.definition(),
                        ArrowType.describeColumns(inputType),
                        ArrowType.describeColumns(resultType));
        return "[sha256=%s, batchRowCount=%d, coreCount=%d]"
                .formatted(
                        Hashing.sha256().hashString(text, UTF_8),
                        python.batchRowCount(),
                        python.interpreter().coreCount());
    }

    public Operator<T> createOperator(OperatorContext context, Operator<R> output) {
        return context.task()
                .getSpecializer()
                .createInstance(BatchFunctionOperator.class, context, this, output);
    }

    ArrowType<T> getArrowInputType() {
        return ArrowType.getType(inputType);
    }

    ArrowType<R> getArrowResultType() {
        return ArrowType.getType(resultType);
    }
}
