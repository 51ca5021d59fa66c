package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The references and the digest of one method's bytecode. The digest omits line numbers, the layout
 * of the constant pool, and the names of the methods in the lists.
 */
final class MethodBody {
    private static final Pattern OPERATOR_METHOD =
            Pattern.compile(
                    "io\\.spotline\\.api\\.((Dataset|KeyedDataset|FileSink)\\.|Pipeline\\.read)");

    private static final Set<MemberName> LOGGER_LOOKUPS =
            Set.of(
                    new MemberName(
                            "org.slf4j.LoggerFactory",
                            "getLogger",
                            "(Ljava/lang/Class;)Lorg/slf4j/Logger;"),
                    new MemberName(
                            "org.apache.logging.log4j.LogManager",
                            "getLogger",
                            "(Ljava/lang/Class;)Lorg/apache/logging/log4j/Logger;"));

    private static final Set<String> LOG_LEVELS = Set.of("trace", "debug", "info", "warn", "error");

    final List<MemberName> calledMethods = new ArrayList<>();

    /** The targets of lambdas and method references, except {@link #operatorFunctions}. */
    final List<MemberName> callbacks = new ArrayList<>();

    /** The targets of lambdas that are direct arguments of operators, which only tasks call. */
    final List<MemberName> operatorFunctions = new ArrayList<>();

    final List<MemberName> readStaticFields = new ArrayList<>();
    final List<MemberName> assignedStaticFields = new ArrayList<>();
    final List<MemberName> instanceFields = new ArrayList<>();

    /** The descriptors of class literals, and of the interfaces that lambdas implement. */
    final List<String> classLiterals = new ArrayList<>();

    /** The class literals that are direct arguments of operators, which no library receives. */
    final List<String> recordClassLiterals = new ArrayList<>();

    /** The element classes of the arrays that the method creates. */
    final List<String> arrayElementClassNames = new ArrayList<>();

    /** The calls that log a message, or get the logger of a class literal by its name alone. */
    final List<MemberName> loggerCalls = new ArrayList<>();

    /** How often an instance method loads {@code this}, other than to read a field. */
    int receiverUseCount;

    private final HashStream64 hash = Hashing.xxh3_64().hashStream();
    private final List<Instruction> instructions = new ArrayList<>();
    private final Map<Label, Integer> instructionIndexesByLabel = new HashMap<>();

    MethodBody(List<CodeElement> elements) {
        List<ExceptionCatch> handlers = new ArrayList<>();
        for (CodeElement element : elements) {
            switch (element) {
                case LabelTarget target ->
                        instructionIndexesByLabel.put(target.label(), instructions.size());
                case Instruction instruction -> instructions.add(instruction);
                case ExceptionCatch handler -> handlers.add(handler);
                default -> {}
            }
        }
        for (int index = 0; index < instructions.size(); index++) {
            addInstruction(index);
        }
        for (ExceptionCatch handler : handlers) {
            hash.putString(handler.catchType().map(type -> type.asInternalName()).orElse(""));
            List.of(handler.tryStart(), handler.tryEnd(), handler.handler())
                    .forEach(this::addLabel);
        }
    }

    long getDigest() {
        return hash.getAsLong();
    }

    private void addInstruction(int index) {
        Instruction instruction = instructions.get(index);
        // The width of an ldc depends on the size of the constant pool.
        if (!(instruction instanceof ConstantInstruction)) {
            hash.putInt(instruction.opcode().bytecode());
        }
        if (instruction instanceof LoadInstruction load
                && load.slot() == 0
                && instructions.get(index + 1).opcode() != Opcode.GETFIELD) {
            receiverUseCount++;
        }
        switch (instruction) {
            case ConstantInstruction constant
                    when isLoggerLookup(index + 1) || isAssertionLookup(index + 1) ->
                    addConstant(constant.constantValue(), new ArrayList<>());
            case ConstantInstruction constant ->
                    addConstant(
                            constant.constantValue(),
                            constant.constantValue() instanceof ClassDesc
                                            && isOperatorArgument(index)
                                    ? recordClassLiterals
                                    : classLiterals);
            case InvokeInstruction call when isLoggerLookup(index) || isLogStatement(call) ->
                    loggerCalls.add(getName(call.method()));
            case InvokeInstruction call -> calledMethods.add(getName(call.method()));
            case FieldInstruction access -> addFieldAccess(access);
            case InvokeDynamicInstruction call ->
                    addDynamicCall(call, isOperatorArgument(index) ? operatorFunctions : callbacks);
            case BranchInstruction branch -> addLabel(branch.target());
            case TableSwitchInstruction table -> addCases(table.cases(), table.defaultTarget());
            case LookupSwitchInstruction table -> addCases(table.cases(), table.defaultTarget());
            case NewReferenceArrayInstruction array ->
                    addArrayCreation(array, array.componentType());
            case NewMultiArrayInstruction array -> addArrayCreation(array, array.arrayType());
            // The text has the operands: a slot, an increment or a type's name.
            default -> hash.putString(instruction.toString());
        }
    }

    /**
     * Returns whether an operator's method pops the value that instruction {@code index} pushes.
     */
    private boolean isOperatorArgument(int index) {
        int laterValueCount = 0;
        for (Instruction next : instructions.subList(index + 1, instructions.size())) {
            if (next instanceof InvokeInstruction call) {
                return call.typeSymbol().parameterCount() > laterValueCount
                        && OPERATOR_METHOD
                                .matcher(getName(call.method()).getQualifiedName())
                                .lookingAt();
            } else if (next instanceof InvokeDynamicInstruction call
                    && call.typeSymbol().parameterCount() <= laterValueCount) {
                laterValueCount += 1 - call.typeSymbol().parameterCount();
            } else if (next instanceof LoadInstruction
                    || next instanceof ConstantInstruction
                    || next.opcode() == Opcode.GETSTATIC) {
                laterValueCount++;
            } else {
                return false;
            }
        }
        return false;
    }

    static boolean isLoggerType(String descriptor) {
        return LOGGER_LOOKUPS.stream()
                .anyMatch(lookup -> lookup.descriptor().endsWith(")" + descriptor));
    }

    private static boolean isLogStatement(InvokeInstruction call) {
        return LOG_LEVELS.contains(call.name().stringValue())
                && isLoggerType(call.owner().asSymbol().descriptorString());
    }

    private boolean isLoggerLookup(int index) {
        return instructions.get(index) instanceof InvokeInstruction call
                && LOGGER_LOOKUPS.contains(getName(call.method()))
                && instructions.get(index - 1) instanceof ConstantInstruction;
    }

    /** A class with an {@code assert} statement makes this call on its outermost class. */
    private boolean isAssertionLookup(int index) {
        return instructions.get(index) instanceof InvokeInstruction call
                && getName(call.method())
                        .getQualifiedName()
                        .equals("java.lang.Class.desiredAssertionStatus");
    }

    private void addArrayCreation(Instruction creation, ClassEntry type) {
        hash.putString(creation.toString());
        arrayElementClassNames.add(JobClasses.getClassName(type).replaceAll("^\\[+L|;$", ""));
    }

    private void addFieldAccess(FieldInstruction access) {
        MemberName field = getName(access.field());
        hash.putString(field.toString());
        switch (access.opcode()) {
            case GETSTATIC -> readStaticFields.add(field);
            case PUTSTATIC -> assignedStaticFields.add(field);
            default -> instanceFields.add(field);
        }
    }

    private void addConstant(Object constant, List<String> literals) {
        hash.putString(constant.getClass().getName()).putString(constant.toString());
        if (constant instanceof ClassDesc type) {
            hash.putString(type.descriptorString());
            literals.add(type.descriptorString());
        }
    }

    private void addDynamicCall(InvokeDynamicInstruction call, List<MemberName> targets) {
        hash.putString(call.name().stringValue()).putString(call.type().stringValue());
        classLiterals.add(call.typeSymbol().returnType().descriptorString());
        for (LoadableConstantEntry argument : call.invokedynamic().bootstrap().arguments()) {
            if (argument instanceof MethodHandleEntry handle) {
                targets.add(getName(handle.reference()));
            } else {
                addConstant(argument.constantValue(), classLiterals);
            }
        }
    }

    private void addCases(List<SwitchCase> cases, Label defaultTarget) {
        for (SwitchCase switchCase : cases) {
            hash.putInt(switchCase.caseValue());
            addLabel(switchCase.target());
        }
        addLabel(defaultTarget);
    }

    private void addLabel(Label label) {
        hash.putInt(instructionIndexesByLabel.getOrDefault(label, -1));
    }

    private static MemberName getName(MemberRefEntry member) {
        return MemberName.fromInternalName(
                member.owner().asInternalName(),
                member.name().stringValue(),
                member.type().stringValue());
    }
}
