package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.FieldTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.ConstantValueAttribute;
import java.lang.classfile.attribute.EnclosingMethodAttribute;
import java.lang.classfile.attribute.InnerClassInfo;
import java.lang.classfile.attribute.InnerClassesAttribute;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.attribute.SourceFileAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What reflection shows of a class: its class file without code, and without the references to the
 * classes that it is nested in or that are nested in it.
 */
final class ClassDeclaration {
    /** The matches overlap, since an L can also be part of the name of a type variable. */
    private static final Pattern CLASS_NAME = Pattern.compile("L(?=([^;<]++)[;<])");

    private static final Pattern INNERMOST_TYPE_ARGUMENTS = Pattern.compile("<[^<>]*>");

    private static final ClassFile CLASS_FILES =
            ClassFile.of(ClassFile.ConstantPoolSharingOption.NEW_POOL);

    private final byte[] classFile;

    /** Only the selected fields and methods count. */
    ClassDeclaration(
            ClassModel model,
            Predicate<FieldModel> isSelectedField,
            Predicate<MethodModel> isSelectedMethod) {
        ClassTransform selection =
                ClassTransform.dropping(
                        element ->
                                switch (element) {
                                    case FieldModel field -> !isSelectedField.test(field);
                                    case MethodModel method -> !isSelectedMethod.test(method);
                                    default -> false;
                                });
        classFile =
                CLASS_FILES.transformClass(
                        model,
                        selection.andThen(
                                (builder, element) -> copyElement(model, builder, element)));
    }

    long computeDigest() {
        return Hashing.xxh3_64().hashBytesToLong(classFile);
    }

    /**
     * Lists every class that a type, a signature or an annotation names, among strings that name no
     * class.
     */
    List<String> listPossibleClassNames() {
        List<String> classNames = new ArrayList<>();
        byte[] withoutConstants =
                CLASS_FILES.transformClass(
                        CLASS_FILES.parse(classFile),
                        ClassTransform.transformingFields(
                                FieldTransform.dropping(ConstantValueAttribute.class::isInstance)));
        for (PoolEntry entry : CLASS_FILES.parse(withoutConstants).constantPool()) {
            if (entry instanceof ClassEntry type) {
                classNames.add(JobClasses.getClassName(type));
            } else if (entry instanceof Utf8Entry text) {
                addClassNames(text.stringValue().replace('.', '$'), classNames);
            }
        }
        return classNames;
    }

    private static void addClassNames(String signature, List<String> classNames) {
        CLASS_NAME
                .matcher(signature)
                .results()
                .forEach(match -> classNames.add(match.group(1).replace('/', '.')));
        // The name of an inner class continues after the type arguments of its outer class.
        String erasedSignature = INNERMOST_TYPE_ARGUMENTS.matcher(signature).replaceAll("");
        if (!erasedSignature.equals(signature)) {
            addClassNames(erasedSignature, classNames);
        }
    }

    private static void copyElement(ClassModel model, ClassBuilder builder, ClassElement element) {
        switch (element) {
            case MethodModel method ->
                    builder.transformMethod(
                            method, MethodTransform.dropping(CodeModel.class::isInstance));
            case InnerClassesAttribute attribute -> copyModifiers(model, builder, attribute);
            case EnclosingMethodAttribute _,
                    NestHostAttribute _,
                    NestMembersAttribute _,
                    SourceFileAttribute _ -> {}
            default -> builder.with(element);
        }
    }

    /** The modifiers of a nested class are in its own entry of {@code attribute}. */
    private static void copyModifiers(
            ClassModel model, ClassBuilder builder, InnerClassesAttribute attribute) {
        for (InnerClassInfo entry : attribute.classes()) {
            if (entry.innerClass().equals(model.thisClass())) {
                builder.with(
                        InnerClassesAttribute.of(
                                InnerClassInfo.of(
                                        entry.innerClass(),
                                        Optional.empty(),
                                        entry.innerName(),
                                        entry.flagsMask())));
            }
        }
    }
}
