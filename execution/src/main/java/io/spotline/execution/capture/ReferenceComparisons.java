package io.spotline.execution.capture;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.util.IdentityHashMap;
import java.util.List;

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
                List<ClassDesc> types = listResultTypes(instructions.get(index - 1), elements);
                if (types.isEmpty()
                        || !types.stream().allMatch(type -> hasCanonicalInstances(classes, type))) {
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
     * Returns the static type of what {@code instruction} pushes; a slot can have several, or none
     * without debug information.
     */
    private static List<ClassDesc> listResultTypes(
            CodeElement instruction, List<CodeElement> elements) {
        return switch (instruction) {
            case FieldInstruction field -> List.of(field.typeSymbol());
            case InvokeInstruction call -> List.of(call.typeSymbol().returnType());
            case TypeCheckInstruction cast -> List.of(cast.type().asSymbol());
            case ConstantInstruction constant when constant.constantValue() instanceof ClassDesc ->
                    List.of(CD_Class);
            case LoadInstruction load ->
                    elements.stream()
                            .filter(LocalVariable.class::isInstance)
                            .map(LocalVariable.class::cast)
                            .filter(variable -> variable.slot() == load.slot())
                            .map(LocalVariable::typeSymbol)
                            .toList();
            default -> List.of(CD_Object);
        };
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
