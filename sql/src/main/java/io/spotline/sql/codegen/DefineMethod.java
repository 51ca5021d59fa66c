package io.spotline.sql.codegen;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;

import io.spotline.api.Job;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The job's {@code define} method, as a sequence of calls whose results are variables. */
final class DefineMethod {
    static final Operand PIPELINE = code -> code.aload(1);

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
        int slot = 2 + statements.size();
        statements.add(
                code -> {
                    for (int index = 0; index < arguments.length; index++) {
                        pushArgument(
                                code,
                                arguments[index],
                                index < receiverCount
                                        || !method.getParameterTypes()[index - receiverCount]
                                                .isPrimitive());
                    }
                    Bytecodes.invokeMethod(code, method);
                    if (method.getReturnType() != void.class) {
                        code.astore(slot);
                    }
                });
        return code -> code.aload(slot);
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
        classes.addImplementation(
                name,
                Job.class,
                builder ->
                        builder.withMethodBody(
                                "define",
                                Bytecodes.describeMethod(
                                        Bytecodes.findMethod(Job.class, "define", 1)),
                                ACC_PUBLIC,
                                code -> {
                                    statements.forEach(statement -> statement.accept(code));
                                    code.return_();
                                }));
    }
}
