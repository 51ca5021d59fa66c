package io.spotline.sql.codegen;

import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.util.Objects.requireNonNull;

import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.Simplifier;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Doubles;
import io.spotline.sql.runtime.Lists;
import io.spotline.sql.runtime.Strings;
import io.spotline.sql.runtime.Values;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Emits the code of expressions. Null is a jump, so nullable numbers are never boxed. The operand
 * stack is empty between subexpressions, whose values are in local variables.
 *
 * @param pushShared pushes a constant from a static field; null in that field's own initializer
 */
record ExpressionEmitter(
        CodeBuilder code,
        JobClasses classes,
        List<Parameter> parameters,
        @Nullable BiConsumer<CodeBuilder, Expression> pushShared) {
    private static final int MAX_COMPARED_CANDIDATE_COUNT = 8;
    // The initializer of a larger set would exceed the size of a method.
    private static final int MAX_SET_SIZE = 2000;

    /** Pushes the value, which has a wrapper type if it {@code isNullable}. */
    void pushValue(Expression expression, boolean isNullable) {
        int slot = emitOptional(expression, isNullable);
        code.loadLocal(isNullable ? TypeKind.REFERENCE : getKind(expression), slot);
    }

    private int emitOptional(Expression expression, boolean isNullable) {
        Label ifNull = code.newLabel();
        Label end = code.newLabel();
        int slot = emitValue(expression, ifNull);
        if (isNullable) {
            loadValue(expression, slot, /* isBoxed= */ true);
            slot = code.allocateLocal(TypeKind.REFERENCE);
            code.astore(slot).goto_(end).labelBinding(ifNull).aconst_null().astore(slot);
        } else {
            code.goto_(end).labelBinding(ifNull).aconst_null().athrow();
        }
        code.labelBinding(end);
        return slot;
    }

    /** Returns the variable that has the value, unless the code jumps to {@code ifNull}. */
    private int emitValue(Expression expression, Label ifNull) {
        TypeKind kind = getKind(expression);
        int result = code.allocateLocal(kind);
        if (pushShared != null && isShared(expression)) {
            pushShared.accept(code, expression);
            code.astore(result);
            return result;
        }
        switch (expression) {
            case Literal literal when literal.value() == null -> code.goto_(ifNull);
            case Literal literal -> {
                Bytecodes.pushConstant(code, literal.value(), /* isBoxed= */ false);
                code.storeLocal(kind, result);
            }
            case Column column -> emitColumn(column, result, ifNull);
            case Call call -> emitCall(call, result, ifNull);
            case Operation operation -> emitOperation(operation, result, ifNull);
        }
        return result;
    }

    /** Returns whether the value is an object that is worth computing only once. */
    private static boolean isShared(Expression expression) {
        Class<?> type = expression.type().getJavaType();
        try {
            return type == Set.class
                    || (!type.isPrimitive()
                            && !(expression instanceof Literal && type == String.class)
                            && Simplifier.isConstant(expression)
                            && Simplifier.evaluateConstant(expression) != null);
        } catch (QueryException _) {
            return false;
        }
    }

    private void emitColumn(Column column, int result, Label ifNull) {
        int index = 0;
        while (!parameters.get(index).accessors().containsKey(column)) {
            index++;
        }
        Parameter.Accessor accessor = requireNonNull(parameters.get(index).accessors().get(column));
        if (parameters.get(index).isNullable()) {
            code.aload(index).ifnull(ifNull);
        }
        accessor.readValue().accept(code.aload(index));
        storeResult(column.type(), accessor.isBoxed(), accessor.isNullable(), result, ifNull);
    }

    private void emitCall(Call call, int result, Label ifNull) {
        int[] slots =
                call.operands().stream().mapToInt(operand -> emitValue(operand, ifNull)).toArray();
        for (int index = 0; index < slots.length; index++) {
            loadValue(
                    call.operands().get(index),
                    slots[index],
                    !call.method().getParameterTypes()[index].isPrimitive());
        }
        Bytecodes.invokeMethod(code, call.method());
        storeResult(
                call.type(),
                !call.method().getReturnType().isPrimitive(),
                call.mayReturnNull(),
                result,
                ifNull);
    }

    /** Moves the value on the stack to {@code result}. */
    private void storeResult(
            SqlType type, boolean isBoxed, boolean isNullable, int result, Label ifNull) {
        if (isNullable) {
            int slot = code.allocateLocal(TypeKind.REFERENCE);
            code.astore(slot).aload(slot).ifnull(ifNull).aload(slot);
        }
        if (!type.getJavaType().isPrimitive()) {
            code.checkcast(classes.describeType(type));
        } else if (isBoxed) {
            Bytecodes.unboxValue(code, type.getJavaType());
        }
        code.storeLocal(TypeKind.from(type.getJavaType()), result);
    }

    private void emitOperation(Operation operation, int result, Label ifNull) {
        List<Expression> operands = operation.operands();
        Label end = code.newLabel();
        switch (operation.operator()) {
            case CASE -> {
                for (int index = 0; index < operands.size() - 1; index += 2) {
                    Label ifTrue = code.newLabel();
                    Label next = code.newLabel();
                    emitCondition(operands.get(index), ifTrue, next, next);
                    code.labelBinding(ifTrue);
                    assignValue(operands.get(index + 1), result, ifNull);
                    code.goto_(end).labelBinding(next);
                }
                assignValue(operands.getLast(), result, ifNull);
            }
            case COALESCE -> {
                for (Expression operand : operands) {
                    Label next = code.newLabel();
                    assignValue(operand, result, next);
                    code.goto_(end).labelBinding(next);
                }
                code.goto_(ifNull);
            }
            case LIST -> emitList(operands, result);
            case STRUCT -> {
                emitValue(operands.getFirst(), ifNull);
                RowType type = classes.getStructType((SqlType.Struct) operation.type());
                int[] slots =
                        operands.stream()
                                .skip(1)
                                .mapToInt(field -> emitOptional(field, true))
                                .toArray();
                code.new_(type.descriptor()).dup();
                Arrays.stream(slots).forEach(code::aload);
                code.invokespecial(type.descriptor(), INIT_NAME, classes.describeConstructor(type))
                        .astore(result);
            }
            case FIELD -> {
                int index = (Integer) requireNonNull(((Literal) operands.getLast()).value());
                code.aload(emitValue(operands.getFirst(), ifNull))
                        .invokevirtual(
                                classes.describeType(operands.getFirst().type()),
                                RowType.getComponentName(index),
                                MethodTypeDesc.of(classes.describeType(operation.type(), true)));
                storeResult(
                        operation.type(),
                        /* isBoxed= */ true,
                        /* isNullable= */ true,
                        result,
                        ifNull);
            }
            default -> {
                Label ifTrue = code.newLabel();
                Label ifFalse = code.newLabel();
                emitCondition(operation, ifTrue, ifFalse, ifNull);
                code.labelBinding(ifTrue).iconst_1().istore(result).goto_(end);
                code.labelBinding(ifFalse).iconst_0().istore(result);
            }
        }
        code.labelBinding(end);
    }

    private void emitList(List<Expression> elements, int result) {
        ClassDesc type = Bytecodes.describeClass(ArrayList.class);
        code.new_(type)
                .dup()
                .invokespecial(type, INIT_NAME, MTD_void)
                .checkcast(CD_List)
                .astore(result);
        for (Expression element : elements) {
            if (element instanceof Literal literal) {
                Bytecodes.pushConstant(code.aload(result), literal.value(), /* isBoxed= */ true);
            } else {
                int slot = emitOptional(element, /* isNullable= */ true);
                code.aload(result).aload(slot);
            }
            Bytecodes.invokeMethod(code, Bytecodes.findMethod(List.class, "addLast", 1));
        }
    }

    private void assignValue(Expression value, int result, Label ifNull) {
        loadValue(value, emitValue(value, ifNull), /* isBoxed= */ false);
        code.storeLocal(getKind(value), result);
    }

    private void loadValue(Expression expression, int slot, boolean isBoxed) {
        code.loadLocal(getKind(expression), slot);
        if (isBoxed) {
            Bytecodes.boxValue(code, expression.type().getJavaType());
        }
    }

    private static TypeKind getKind(Expression expression) {
        return TypeKind.from(expression.type().getJavaType());
    }

    /** Emits code that jumps to one of the labels. */
    void emitCondition(Expression condition, Label ifTrue, Label ifFalse, Label ifNull) {
        List<Expression> operands = condition.operands();
        switch (condition instanceof Operation operation ? operation.operator() : Operator.FIELD) {
            case AND -> emitJunction(operands, /* isAnd= */ true, ifFalse, ifTrue, ifNull);
            case OR -> emitJunction(operands, /* isAnd= */ false, ifTrue, ifFalse, ifNull);
            case NOT -> emitCondition(operands.getFirst(), ifFalse, ifTrue, ifNull);
            case IS_NULL -> {
                emitValue(operands.getFirst(), ifTrue);
                code.goto_(ifFalse);
            }
            case IN ->
                    emitIn(
                            operands.getFirst(),
                            operands.subList(1, operands.size()),
                            ifTrue,
                            ifFalse,
                            ifNull);
            case NOT_DISTINCT -> {
                Label ifFirstNull = code.newLabel();
                int first = emitValue(operands.getFirst(), ifFirstNull);
                emitComparison(Operator.EQUAL, first, operands.getLast(), ifTrue, ifFalse);
                code.goto_(ifFalse).labelBinding(ifFirstNull);
                emitCondition(Operation.createIsNull(operands.getLast()), ifTrue, ifFalse, ifFalse);
            }
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> {
                int first = emitValue(operands.getFirst(), ifNull);
                emitComparison(
                        ((Operation) condition).operator(),
                        first,
                        operands.getLast(),
                        ifTrue,
                        ifNull);
                code.goto_(ifFalse);
            }
            case CASE, COALESCE, LIST, STRUCT, FIELD ->
                    code.iload(emitValue(condition, ifNull)).ifne(ifTrue).goto_(ifFalse);
        }
    }

    /** One operand decides for {@code ifDecided}: a false one of AND, or a true one of OR. */
    private void emitJunction(
            List<Expression> operands,
            boolean isAnd,
            Label ifDecided,
            Label otherwise,
            Label ifNull) {
        int hasNull = code.allocateLocal(TypeKind.INT);
        code.iconst_0().istore(hasNull);
        for (Expression operand : operands) {
            Label next = code.newLabel();
            Label recordNull = code.newLabel();
            Label onNull =
                    ifNull.equals(ifDecided)
                            ? ifDecided
                            : ifNull.equals(otherwise) ? next : recordNull;
            emitCondition(operand, isAnd ? next : ifDecided, isAnd ? ifDecided : next, onNull);
            if (onNull.equals(recordNull)) {
                code.labelBinding(recordNull).iconst_1().istore(hasNull);
            }
            code.labelBinding(next);
        }
        code.iload(hasNull).ifne(ifNull).goto_(otherwise);
    }

    private void emitIn(
            Expression value,
            List<Expression> candidates,
            Label ifTrue,
            Label ifFalse,
            Label ifNull) {
        int slot = emitValue(value, ifNull);
        if (candidates.size() <= MAX_COMPARED_CANDIDATE_COUNT) {
            candidates.forEach(
                    candidate -> emitComparison(Operator.EQUAL, slot, candidate, ifTrue, ifNull));
        } else {
            for (List<Expression> part :
                    candidates.stream().gather(Gatherers.windowFixed(MAX_SET_SIZE)).toList()) {
                Expression list =
                        Operation.create(Operator.LIST, new SqlType.Opaque(List.class), part);
                code.aload(
                        emitValue(
                                Call.create(
                                        Lists.class, "toSet", new SqlType.Opaque(Set.class), list),
                                ifNull));
                loadValue(value, slot, /* isBoxed= */ true);
                Bytecodes.invokeMethod(code, Bytecodes.findMethod(Set.class, "contains", 1));
                code.ifne(ifTrue);
            }
        }
        code.goto_(ifFalse);
    }

    /** Compares the variable {@code first} with {@code second}, and continues if that is false. */
    private void emitComparison(
            Operator operator, int first, Expression second, Label ifTrue, Label ifNull) {
        Class<?> type = second.type().getJavaType();
        for (int slot : new int[] {first, emitValue(second, ifNull)}) {
            code.loadLocal(getKind(second), slot);
            if (type == float.class) {
                code.f2d();
            } else if (type == int.class || type == boolean.class) {
                code.i2l();
            }
        }
        if (second.type().isFloatingPoint()) {
            Bytecodes.invokeMethod(code, Bytecodes.findMethod(Doubles.class, "compareValues", 2));
        } else if (type.isPrimitive()) {
            code.lcmp();
        } else if (type == String.class
                && (operator == Operator.EQUAL || operator == Operator.NOT_EQUAL)) {
            Bytecodes.invokeMethod(code, Bytecodes.findMethod(String.class, "equals", 1));
            code.iconst_1().ixor();
        } else if (type == BigDecimal.class) {
            Bytecodes.invokeMethod(code, Bytecodes.findMethod(Comparable.class, "compareTo", 1));
        } else {
            Bytecodes.invokeMethod(
                    code,
                    Bytecodes.findMethod(
                            type == String.class ? Strings.class : Values.class,
                            "compareValues",
                            2));
        }
        code.branch(
                switch (operator) {
                    case EQUAL -> Opcode.IFEQ;
                    case NOT_EQUAL -> Opcode.IFNE;
                    case LESS -> Opcode.IFLT;
                    case LESS_OR_EQUAL -> Opcode.IFLE;
                    case GREATER -> Opcode.IFGT;
                    default -> Opcode.IFGE;
                },
                ifTrue);
    }
}
