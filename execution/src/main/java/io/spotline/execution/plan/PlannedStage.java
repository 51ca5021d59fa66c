package io.spotline.execution.plan;

import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.OperatorFactory;
import io.spotline.execution.operator.OutputFactory;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.task.TaskContext;
import io.spotline.protocol.message.Stage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;

/** A stage with the code of its steps. The graph's types guarantee that adjacent steps match. */
record PlannedStage(
        Stage stage,
        Step<StageReader<?>> reader,
        List<Step<OperatorFactory<?, ?>>> operators,
        Step<OutputFactory<?>> output) {

    record Step<F>(String name, int sideInputIndex, F code) {
        OperatorContext createContext(TaskContext task) {
            return new OperatorContext(task, name, sideInputIndex);
        }
    }

    /**
     * Runs one task. A failure is recorded in {@code task} instead of being thrown.
     *
     * @param interceptOutput receives the consumer of each step's records, from the last operator's
     *     to the reader's, and returns the consumer to use
     */
    @SuppressWarnings("unchecked")
    void runTask(TaskContext task, UnaryOperator<Operator<Object>> interceptOutput) {
        String currentName = output.name();
        try {
            task.checkCancellation();
            Deque<Operator<Object>> chain = new ArrayDeque<>();
            chain.push((Operator<Object>) output.code().createOperator(output.createContext(task)));
            for (Step<OperatorFactory<?, ?>> step : operators.reversed()) {
                currentName = step.name();
                OperatorFactory<Object, Object> factory =
                        (OperatorFactory<Object, Object>) step.code();
                chain.push(
                        factory.createOperator(
                                step.createContext(task), interceptOutput.apply(chain.getFirst())));
            }
            currentName = reader.name();
            ((StageReader<Object>) reader.code())
                    .readRecords(
                            reader.createContext(task), interceptOutput.apply(chain.getFirst()));
            for (Step<OperatorFactory<?, ?>> step : operators) {
                currentName = step.name();
                chain.pop().finishInput();
            }
            currentName = output.name();
            chain.pop().finishInput();
        } catch (Throwable cause) {
            task.recordOperatorFailure(currentName, null, cause);
        }
    }
}
