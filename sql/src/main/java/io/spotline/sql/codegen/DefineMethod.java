package io.spotline.sql.codegen;

import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;

import io.spotline.api.Job;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The job's {@code define} method, as a sequence of calls whose results are in an array. */
final class DefineMethod {
    static final Operand PIPELINE = code -> code.aload(1);

    // Keeps each part of the method below the limit of 64 KiB.
    private static final int MAX_PART_STATEMENT_COUNT = 200;
    private static final int RESULTS_SLOT = 2;

    private final List<Consumer<CodeBuilder>> statements = new ArrayList<>();

    /**
     * @param arguments with the receiver first, if any: operands, classes, constants, and lists of
     *     those, which become arrays
     */
    Operand addCall(Class<?> owner, String name, @Nullable Object... arguments) {
        boolean isStatic =
                Stream.of(owner.getMethods())
                        .anyMatch(
                                method ->
                                        method.getName().equals(name)
                                                && Modifier.isStatic(method.getModifiers()));
        int receiverCount = isStatic ? 0 : 1;
        Method method = Bytecodes.findMethod(owner, name, arguments.length - receiverCount);
        int resultIndex = statements.size();
        statements.add(
                code -> {
                    code.aload(RESULTS_SLOT).loadConstant(resultIndex);
                    for (int index = 0; index < arguments.length; index++) {
                        Class<?> type =
                                index < receiverCount
                                        ? owner
                                        : method.getParameterTypes()[index - receiverCount];
                        pushArgument(code, arguments[index], !type.isPrimitive());
                        if (arguments[index] instanceof Operand) {
                            code.checkcast(Bytecodes.describeClass(type));
                        }
                    }
                    Bytecodes.invokeMethod(code, method);
                    if (method.getReturnType() == void.class) {
                        code.aconst_null();
                    }
                    code.aastore();
                });
        return code -> code.aload(RESULTS_SLOT).loadConstant(resultIndex).aaload();
    }

    private static void pushArgument(CodeBuilder code, @Nullable Object argument, boolean isBoxed) {
        if (argument instanceof Operand operand) {
            operand.pushValue(code);
        } else if (argument instanceof List<?> items) {
            code.loadConstant(items.size()).anewarray(CD_Object);
            for (int index = 0; index < items.size(); index++) {
                pushArgument(code.dup().loadConstant(index), items.get(index), /* isBoxed= */ true);
                code.aastore();
            }
        } else {
            Bytecodes.pushConstant(
                    code, argument instanceof RowType type ? type.descriptor() : argument, isBoxed);
        }
    }

    void addJobClass(JobClasses classes, ClassDesc name) {
        MethodTypeDesc defineType =
                Bytecodes.describeMethod(Bytecodes.findMethod(Job.class, "define", 1));
        MethodTypeDesc partType = defineType.insertParameterTypes(1, CD_Object.arrayType());
        var parts =
                statements.stream()
                        .gather(Gatherers.windowFixed(MAX_PART_STATEMENT_COUNT))
                        .toList();
        classes.addImplementation(
                name,
                Job.class,
                builder -> {
                    builder.withMethodBody(
                            "define",
                            defineType,
                            ACC_PUBLIC,
                            code -> {
                                code.loadConstant(statements.size())
                                        .anewarray(CD_Object)
                                        .astore(RESULTS_SLOT);
                                for (int index = 0; index < parts.size(); index++) {
                                    PIPELINE.pushValue(code.aload(0));
                                    code.aload(RESULTS_SLOT)
                                            .invokevirtual(name, "define" + index, partType);
                                }
                                code.return_();
                            });
                    for (int index = 0; index < parts.size(); index++) {
                        List<Consumer<CodeBuilder>> part = parts.get(index);
                        builder.withMethodBody(
                                "define" + index,
                                partType,
                                ACC_PRIVATE,
                                code -> {
                                    part.forEach(statement -> statement.accept(code));
                                    code.return_();
                                });
                    }
                });
    }
}
