package io.spotline.execution.jvm;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ConstantDescs;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Inserts instructions into the methods of a job's class. */
public final class CodeRewriter {
    /** Copies {@code element} of {@code original}, and may add instructions without a branch. */
    public interface ElementCopier {
        void copyElement(CodeAttribute original, CodeBuilder code, CodeElement element);
    }

    // The inserted code has no branch, so the frames stay valid. Computing them would load classes.
    private static final ClassFile CLASS_FILES =
            ClassFile.of(
                    ClassFile.StackMapsOption.DROP_STACK_MAPS,
                    ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);

    private CodeRewriter() {}

    /**
     * Returns {@code classFile} itself if it refers to no selected member, and nothing if it is
     * malformed or has no room.
     */
    public static Optional<byte[]> rewriteClass(
            byte[] classFile, Predicate<MemberRefEntry> isSelected, ElementCopier copier) {
        try {
            ClassModel model = CLASS_FILES.parse(classFile);
            for (PoolEntry entry : model.constantPool()) {
                if (entry instanceof MemberRefEntry member && isSelected.test(member)) {
                    return Optional.of(
                            CLASS_FILES.transformClass(
                                    model,
                                    ClassTransform.transformingMethods(
                                            (method, element) ->
                                                    copyMethodElement(
                                                            method, element, _ -> {}, copier))));
                }
            }
            return Optional.of(classFile);
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /**
     * Like {@link #rewriteClass}, for a class with a static initializer, whose start {@code prefix}
     * writes.
     */
    static Optional<byte[]> prependToInitializer(byte[] classFile, Consumer<CodeBuilder> prefix) {
        Predicate<MethodModel> isInitializer =
                method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
        try {
            ClassModel model = CLASS_FILES.parse(classFile);
            return Optional.of(
                    model.methods().stream().noneMatch(isInitializer)
                            ? classFile
                            : CLASS_FILES.transformClass(
                                    model,
                                    ClassTransform.transformingMethods(
                                            isInitializer,
                                            (method, element) ->
                                                    copyMethodElement(
                                                            method,
                                                            element,
                                                            prefix,
                                                            (_, code, instruction) ->
                                                                    code.with(instruction)))));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static void copyMethodElement(
            MethodBuilder method,
            MethodElement element,
            Consumer<CodeBuilder> prefix,
            ElementCopier copier) {
        if (element instanceof CodeAttribute code) {
            method.withCode(
                    builder -> {
                        prefix.accept(builder);
                        code.forEach(instruction -> copier.copyElement(code, builder, instruction));
                        code.findAttribute(Attributes.stackMapTable()).ifPresent(builder::with);
                    });
        } else {
            method.with(element);
        }
    }
}
