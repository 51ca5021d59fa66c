package io.spotline.sql.codegen;

import com.google.common.base.Splitter;
import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.PythonFunction;
import io.spotline.sql.codegen.RowType.Component;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.runtime.BatchFunctions;
import java.util.List;

/** Passes rows to a Python function, as records whose components have the columns' names. */
record BatchFunctionLowering(JobBuilder job, Plan.MapBatches call) {
    /** A string constant has at most 65,535 bytes. */
    private static final int MAX_CONSTANT_LENGTH = 21_000;

    Rows lowerCall(Rows input) {
        RowType inputType =
                job.getRowType(
                        call.arguments().stream()
                                .map(argument -> describeArgument(argument, input))
                                .toList());
        RowType resultType =
                job.getRowType(
                        call.columns().stream()
                                .map(
                                        column ->
                                                new Component(
                                                        column.type(),
                                                        true,
                                                        false,
                                                        column.getName()))
                                .toList());
        Operand dataset =
                job.define.addCall(
                        Dataset.class,
                        "mapBatches",
                        job.mapRows(input, inputType, Assignment.listValues(call.arguments())),
                        resultType,
                        createFunction());
        return Rows.fromRecords(
                dataset, resultType, Parameter.fromRecord(job.classes, resultType, call.columns()));
    }

    private static Component describeArgument(Assignment argument, Rows input) {
        Expression value = argument.value();
        return new Component(
                argument.column().type().toStored(),
                FunctionClass.isNullable(value, input.columns()),
                false,
                argument.column().getName());
    }

    private Operand createFunction() {
        PythonFunction function = call.function();
        Command command = function.interpreter();
        Operand interpreter =
                job.define.addCall(
                        BatchFunctions.class,
                        "createInterpreter",
                        command.arguments().getFirst(),
                        command.sideFileGlobs(),
                        command.coreCount(),
                        command.memoryBytes(),
                        command.timeout().toSeconds(),
                        command.isTraced(),
                        command.isDeterministic(),
                        command.environmentUri());
        List<String> definitionParts =
                Splitter.fixedLength(MAX_CONSTANT_LENGTH).splitToList(function.definition());
        return job.define.addCall(
                BatchFunctions.class,
                "createFunction",
                definitionParts,
                interpreter,
                function.batchRowCount());
    }
}
