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

    /** Runs one task. A failure is recorded in {@code task} instead of being thrown. */
    @SuppressWarnings("unchecked")
    void runTask(TaskContext task) {
        String currentName = output.name();
        try {
            task.checkCancellation();
            Deque<Operator<Object>> chain = new ArrayDeque<>();
            chain.push((Operator<Object>) output.code().createOperator(output.createContext(task)));
            for (Step<OperatorFactory<?, ?>> step : operators.reversed()) {
                currentName = step.name();
                OperatorFactory<Object, Object> factory =
                        (OperatorFactory<Object, Object>) step.code();
                chain.push(factory.createOperator(step.createContext(task), chain.getFirst()));
            }
            currentName = reader.name();
            ((StageReader<Object>) reader.code())
                    .readRecords(reader.createContext(task), chain.getFirst());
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
