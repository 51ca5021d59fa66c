package io.spotline.execution.capture;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Finds code that can tell a value from its decoded copy by comparing references. */
final class ReferenceComparisons {
    private ReferenceComparisons() {}

    /** Also returns true for a comparison whose operands have an unknown type. */
    static boolean comparesReferences(JobClasses classes, MemberName method) {
        if (method.className().equals(IdentityHashMap.class.getName())) {
            return true;
        }
        List<CodeElement> elements =
                classes.findMethod(method)
                        .flatMap(MethodModel::code)
                        .map(CodeModel::elementList)
                        .orElse(List.of());
        List<CodeElement> instructions =
                elements.stream().filter(Instruction.class::isInstance).toList();
        for (int index = 2; index < instructions.size(); index++) {
            Opcode opcode = ((Instruction) instructions.get(index)).opcode();
            if ((opcode == Opcode.IF_ACMPEQ || opcode == Opcode.IF_ACMPNE)
                    && !isFastPathOfEquals(method, instructions.subList(index - 2, index))) {
                if (Stream.of(index - 1, findLeftOperand(instructions, index))
                        .noneMatch(
                                operandIndex ->
                                        hasCanonicalInstances(
                                                classes, findResultType(elements, operandIndex)))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isFastPathOfEquals(MemberName method, List<CodeElement> operands) {
        return method.name().equals("equals")
                && operands.stream()
                        .allMatch(
                                operand ->
                                        operand instanceof LoadInstruction load
                                                && load.slot() <= 1);
    }

    /**
     * Returns the index of the instruction that pushes it; that of the right operand if it is
     * unknown.
     */
    private static int findLeftOperand(List<CodeElement> instructions, int comparisonIndex) {
        int valueCount = 0;
        for (int index = comparisonIndex - 1; index > 0; index--) {
            switch (instructions.get(index)) {
                case LoadInstruction _, ConstantInstruction _ -> valueCount++;
                case FieldInstruction field when field.opcode() == Opcode.GETSTATIC -> valueCount++;
                case FieldInstruction field when field.opcode() == Opcode.GETFIELD -> {}
                case TypeCheckInstruction _ -> {}
                case ArrayLoadInstruction _ -> valueCount--;
                case InvokeInstruction call ->
                        valueCount +=
                                (call.opcode() == Opcode.INVOKESTATIC ? 1 : 0)
                                        - call.typeSymbol().parameterCount();
                default -> {
                    return comparisonIndex - 1;
                }
            }
            if (valueCount == 1) {
                return index - 1;
            }
        }
        return comparisonIndex - 1;
    }

    /**
     * Returns the static type of what {@code instruction} pushes, or {@code Object} if it is
     * unknown.
     */
    private static ClassDesc findResultType(List<CodeElement> elements, int instructionIndex) {
        List<Label> passedLabels = new ArrayList<>();
        int remainingCount = instructionIndex;
        for (CodeElement element : elements) {
            if (element instanceof LabelTarget target) {
                passedLabels.add(target.label());
            } else if (element instanceof Instruction && remainingCount-- == 0) {
                return switch (element) {
                    case FieldInstruction field -> field.typeSymbol();
                    case InvokeInstruction call -> call.typeSymbol().returnType();
                    case TypeCheckInstruction cast -> cast.type().asSymbol();
                    case ConstantInstruction constant
                            when constant.constantValue() instanceof ClassDesc ->
                            CD_Class;
                    case LoadInstruction load ->
                            findVariableType(elements, load.slot(), passedLabels);
                    default -> CD_Object;
                };
            }
        }
        return CD_Object;
    }

    private static ClassDesc findVariableType(
            List<CodeElement> elements, int slot, List<Label> passedLabels) {
        for (CodeElement element : elements) {
            if (element instanceof LocalVariable variable
                    && variable.slot() == slot
                    && passedLabels.contains(variable.startScope())
                    && !passedLabels.contains(variable.endScope())) {
                return variable.typeSymbol();
            }
        }
        return CD_Object;
    }

    private static boolean hasCanonicalInstances(JobClasses classes, ClassDesc type) {
        if (!type.isClassOrInterface()) {
            return false;
        }
        String descriptor = type.descriptorString();
        String className = descriptor.substring(1, descriptor.length() - 1).replace('/', '.');
        try {
            return type.equals(CD_Class)
                    || Class.forName(className, false, classes.getJobClass().getClassLoader())
                            .isEnum();
        } catch (ClassNotFoundException | LinkageError _) {
            // No record holds an instance of a class that cannot be loaded.
            return true;
        }
    }
}
