package io.spotline.execution.external;

import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import io.spotline.execution.jvm.CodeRewriter;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes a job's classes report each call of a method that has a {@link ReadKind}. */
public final class ReadProbes {
    /** Implemented by the loader of the probed classes. */
    public interface Loader {
        ExternalReads getExternalReads();
    }

    private static final ClassDesc PROBES_CLASS = ClassDesc.of(ReadProbes.class.getName());
    private static final MethodTypeDesc REPORT_CALL_TYPE =
            MethodTypeDesc.of(
                    CD_void, CD_Object.arrayType(), CD_String, CD_String, CD_MethodHandles_Lookup);

    private ReadProbes() {}

    /** Returns {@code classFile} with the probes; empty if it is malformed or has no room. */
    public static Optional<byte[]> insertProbes(byte[] classFile) {
        return CodeRewriter.rewriteClass(
                classFile,
                member -> ReadKind.classifyMember(member).isRead(),
                ReadProbes::copyElement);
    }

    /**
     * Called by a job's class before the call.
     *
     * @param operands the receiver, except of a constructor, and the arguments; null for a
     *     primitive. For {@link ReadKind#XML}, the call gets the arguments that are in it
     *     afterwards.
     */
    public static void reportCall(
            @Nullable Object[] operands,
            String kindName,
            String readerName,
            MethodHandles.Lookup caller) {
        if (caller.lookupClass().getClassLoader() instanceof Loader loader) {
            loader.getExternalReads().recordCall(readerName, ReadKind.valueOf(kindName), operands);
        }
    }

    private static void copyElement(CodeAttribute original, CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call
                && ReadKind.classifyMember(call.method()).isRead()) {
            probeCall(original, code, call);
        } else if (element instanceof InvokeDynamicInstruction call) {
            for (LoadableConstantEntry argument : call.invokedynamic().bootstrap().arguments()) {
                // The JVM generates the caller of a method reference, so its operands are unknown.
                if (argument instanceof MethodHandleEntry handle
                        && ReadKind.classifyMember(handle.reference()).isRead()) {
                    code.iconst_0().anewarray(CD_Object);
                    addReport(
                            code,
                            ReadKind.UNRECORDED,
                            handle.reference().owner(),
                            handle.reference().name());
                }
            }
        }
        code.with(element);
    }

    private static void probeCall(
            CodeAttribute original, CodeBuilder code, InvokeInstruction call) {
        List<TypeKind> types = new ArrayList<>();
        if (call.opcode() != Opcode.INVOKESTATIC && !call.name().equalsString("<init>")) {
            types.add(TypeKind.REFERENCE);
        }
        call.typeSymbol().parameterList().forEach(type -> types.add(TypeKind.from(type)));
        // Each operand gets two local variable slots, which suffice for any type.
        int firstSlot = original.maxLocals();
        for (int index = types.size() - 1; index >= 0; index--) {
            code.storeLocal(types.get(index), firstSlot + 2 * index);
        }
        ReadKind kind = ReadKind.classifyMember(call.method());
        int arraySlot = firstSlot + 2 * types.size();
        code.loadConstant(types.size()).anewarray(CD_Object).dup().astore(arraySlot);
        for (int index = 0; index < types.size(); index++) {
            if (types.get(index) == TypeKind.REFERENCE) {
                code.dup().loadConstant(index).aload(firstSlot + 2 * index).aastore();
            }
        }
        MethodModel reader = original.parent().orElseThrow();
        addReport(code, kind, reader.parent().orElseThrow().thisClass(), reader.methodName());
        int receiverCount = types.size() - call.typeSymbol().parameterCount();
        for (int index = 0; index < types.size(); index++) {
            if (kind == ReadKind.XML
                    && index >= receiverCount
                    && types.get(index) == TypeKind.REFERENCE) {
                code.aload(arraySlot)
                        .loadConstant(index)
                        .aaload()
                        .checkcast(call.typeSymbol().parameterType(index - receiverCount));
            } else {
                code.loadLocal(types.get(index), firstSlot + 2 * index);
            }
        }
    }

    private static void addReport(
            CodeBuilder code, ReadKind kind, ClassEntry readerClass, Utf8Entry readerMethod) {
        code.loadConstant(kind.name())
                .loadConstant(
                        readerClass.asInternalName().replace('/', '.')
                                + "."
                                + readerMethod.stringValue())
                .invokestatic(
                        CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup))
                .invokestatic(PROBES_CLASS, "reportCall", REPORT_CALL_TYPE);
    }
}
