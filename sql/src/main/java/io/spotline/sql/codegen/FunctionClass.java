package io.spotline.sql.codegen;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.spotline.api.Emitter;
import io.spotline.api.FlatMapFunction;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Nullability;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Generates one implementation of a functional interface. Each computed value is a static method,
 * which keeps the methods of a wide row small enough for the JIT compiler.
 */
final class FunctionClass {
    private record Helper(Expression value, boolean isNullable) {}

    private final JobClasses classes;
    private final List<Parameter> parameters;
    private final ClassDesc name;
    private final List<Helper> helpers = new ArrayList<>();
    private final List<Expression> constants = new ArrayList<>();

    FunctionClass(JobClasses classes, Parameter... parameters) {
        this.classes = classes;
        this.parameters = List.of(parameters);
        name = classes.allocateName("Function");
    }

    static boolean isNullable(Expression value, Parameter... parameters) {
        return Nullability.isNullable(
                value,
                column ->
                        Stream.of(parameters)
                                .anyMatch(
                                        parameter -> {
                                            Parameter.Accessor accessor =
                                                    parameter.accessors().get(column);
                                            return accessor != null
                                                    && (accessor.isNullable()
                                                            || parameter.isNullable());
                                        }));
    }

    /** The function returns {@code value}, which must not be null if its result is a primitive. */
    Operand returnValue(Class<?> implemented, Expression value) {
        return createInstance(
                implemented,
                code ->
                        pushValue(
                                code,
                                value,
                                !getMethod(implemented).getReturnType().isPrimitive()));
    }

    Operand returnRow(Class<?> implemented, RowType type, List<? extends Expression> values) {
        return createInstance(implemented, code -> pushRow(code, type, values));
    }

    Operand emitRows(RowType type, List<List<Expression>> rows) {
        Method emit = Bytecodes.findMethod(Emitter.class, "emit", 1);
        return createInstance(
                FlatMapFunction.class,
                code -> {
                    for (List<Expression> row : rows) {
                        pushRow(code.aload(2), type, row);
                        Bytecodes.invokeMethod(code, emit);
                    }
                });
    }

    private static Method getMethod(Class<?> implemented) {
        return Stream.of(implemented.getMethods())
                .filter(
                        method ->
                                Modifier.isAbstract(method.getModifiers())
                                        && !method.getName().equals("equals"))
                .findFirst()
                .orElseThrow();
    }

    private void pushRow(CodeBuilder code, RowType type, List<? extends Expression> values) {
        code.new_(type.descriptor()).dup();
        for (int index = 0; index < type.components().size(); index++) {
            pushValue(
                    code,
                    index < values.size() ? values.get(index) : Literal.TRUE,
                    type.components().get(index).isNullable());
        }
        code.invokespecial(type.descriptor(), INIT_NAME, classes.describeConstructor(type));
    }

    private void pushValue(CodeBuilder code, Expression value, boolean isNullable) {
        if (value instanceof Literal literal && (literal.value() != null || isNullable)) {
            Bytecodes.pushConstant(code, literal.value(), isNullable);
            return;
        }
        for (int index = 0; value instanceof Column && index < parameters.size(); index++) {
            Parameter.Accessor accessor = parameters.get(index).accessors().get(value);
            if (accessor != null
                    && !parameters.get(index).isNullable()
                    && (accessor.isBoxed() == isNullable
                            || !value.type().getJavaType().isPrimitive())) {
                accessor.readValue().accept(code.aload(index + 1));
                ClassDesc type = classes.describeType(value.type(), isNullable);
                if (!type.isPrimitive()) {
                    code.checkcast(type);
                }
                return;
            }
        }
        Helper helper = new Helper(value, isNullable);
        for (int index = 0; index < parameters.size(); index++) {
            code.aload(index + 1);
        }
        code.invokestatic(name, "compute" + addOnce(helpers, helper), describeHelper(helper));
    }

    private static <T> int addOnce(List<T> items, T item) {
        if (!items.contains(item)) {
            items.add(item);
        }
        return items.indexOf(item);
    }

    private MethodTypeDesc describeHelper(Helper helper) {
        return MethodTypeDesc.of(
                classes.describeType(helper.value.type(), helper.isNullable),
                Collections.nCopies(parameters.size(), CD_Object));
    }

    private Operand createInstance(Class<?> implemented, Consumer<CodeBuilder> pushResult) {
        Method method = getMethod(implemented);
        classes.addImplementation(
                name,
                implemented,
                builder -> {
                    builder.withMethodBody(
                            method.getName(),
                            Bytecodes.describeMethod(method),
                            ACC_PUBLIC,
                            code -> {
                                pushResult.accept(code);
                                code.return_(TypeKind.from(method.getReturnType()));
                            });
                    addHelpers(builder);
                    addConstants(builder);
                });
        return code -> code.new_(name).dup().invokespecial(name, INIT_NAME, MTD_void);
    }

    private void addHelpers(ClassBuilder builder) {
        for (int index = 0; index < helpers.size(); index++) {
            Helper helper = helpers.get(index);
            MethodTypeDesc type = describeHelper(helper);
            builder.withMethodBody(
                    "compute" + index,
                    type,
                    ACC_PRIVATE | ACC_STATIC,
                    code -> {
                        new ExpressionEmitter(code, classes, parameters, this::pushConstant)
                                .pushValue(helper.value, helper.isNullable);
                        code.return_(TypeKind.from(type.returnType()));
                    });
        }
    }

    private void pushConstant(CodeBuilder code, Expression constant) {
        code.getstatic(
                name,
                "constant" + addOnce(constants, constant),
                classes.describeType(constant.type()));
    }

    private void addConstants(ClassBuilder builder) {
        List<Consumer<CodeBuilder>> assignments = new ArrayList<>();
        for (Expression constant : constants) {
            String member = "constant" + assignments.size();
            ClassDesc type = classes.describeType(constant.type());
            builder.withField(member, type, ACC_PRIVATE | ACC_STATIC | ACC_FINAL)
                    .withMethodBody(
                            member,
                            MethodTypeDesc.of(type),
                            ACC_PRIVATE | ACC_STATIC,
                            code -> {
                                new ExpressionEmitter(code, classes, List.of(), null)
                                        .pushValue(constant, false);
                                code.areturn();
                            });
            assignments.add(
                    code ->
                            code.invokestatic(name, member, MethodTypeDesc.of(type))
                                    .putstatic(name, member, type));
        }
        if (!assignments.isEmpty()) {
            builder.withMethodBody(
                    CLASS_INIT_NAME,
                    MTD_void,
                    ACC_STATIC,
                    code -> {
                        assignments.forEach(assignment -> assignment.accept(code));
                        code.return_();
                    });
        }
    }
}
