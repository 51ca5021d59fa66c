package io.spotline.sql.codegen;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.spotline.api.ColumnName;
import io.spotline.api.Decimal;
import io.spotline.api.Descending;
import io.spotline.format.codec.DeepCopiers;
import io.spotline.sql.codegen.RowType.Component;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Values;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.Signature;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The class files of one job, and the Java types of SQL's values. */
final class JobClasses {
    static final String PACKAGE_NAME = DeepCopiers.QUERY_PACKAGE_NAME;

    // The engine's limit, in which a long or a double counts twice.
    private static final int MAX_SLOT_COUNT = 253;
    private static final ClassFile WRITER =
            ClassFile.of(
                    ClassFile.ClassHierarchyResolverOption.of(
                            ClassHierarchyResolver.defaultResolver()
                                    .orElse(
                                            _ ->
                                                    ClassHierarchyResolver.ClassHierarchyInfo
                                                            .ofClass(CD_Object))));

    private final SortedMap<String, byte[]> classFilesByPath = new TreeMap<>();
    private final Map<List<Component>, RowType> rowTypesByShape = new HashMap<>();
    private int classCount;

    SortedMap<String, byte[]> getClassFiles() {
        return classFilesByPath;
    }

    ClassDesc allocateName(String prefix) {
        return ClassDesc.of(PACKAGE_NAME, prefix + classCount++);
    }

    /** Adds a class with a constructor without parameters. */
    void addImplementation(
            ClassDesc name, Class<?> implemented, Consumer<ClassBuilder> addMembers) {
        addClass(
                name,
                builder -> {
                    builder.withInterfaceSymbols(Bytecodes.describeClass(implemented))
                            .withMethodBody(
                                    INIT_NAME,
                                    MTD_void,
                                    ACC_PUBLIC,
                                    code ->
                                            code.aload(0)
                                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                    .return_());
                    addMembers.accept(builder);
                });
    }

    private void addClass(ClassDesc name, Consumer<ClassBuilder> addMembers) {
        try {
            classFilesByPath.put(
                    Bytecodes.getPath(name),
                    WRITER.build(
                            name,
                            builder ->
                                    addMembers.accept(builder.withFlags(ACC_PUBLIC | ACC_FINAL))));
        } catch (IllegalArgumentException exception) {
            throw new QueryException(
                    "an expression, a list or a literal exceeds the limits of a Java class; read long lists from a file (%.100s)"
                            .formatted(exception.getMessage()));
        }
    }

    /** Returns the type of a value that is not null. */
    ClassDesc describeType(SqlType type) {
        return type instanceof SqlType.Struct struct
                ? getStructType(struct).descriptor()
                : Bytecodes.describeClass(type.getJavaType());
    }

    ClassDesc describeType(SqlType type, boolean isNullable) {
        return isNullable && type.getJavaType().isPrimitive()
                ? Bytecodes.describeWrapper(type.getJavaType())
                : describeType(type);
    }

    ClassDesc describeComponent(Component component) {
        return describeType(component.type(), component.isNullable());
    }

    MethodTypeDesc describeConstructor(RowType type) {
        return MethodTypeDesc.of(
                CD_void, type.components().stream().map(this::describeComponent).toList());
    }

    RowType getStructType(SqlType.Struct struct) {
        return getRowType(
                struct.fields().stream()
                        .map(
                                field ->
                                        new Component(
                                                field.type().toExternal(),
                                                true,
                                                false,
                                                field.name()))
                        .toList());
    }

    RowType getRowType(List<Component> components) {
        RowType type = rowTypesByShape.get(components);
        if (type == null) {
            List<ClassDesc> descriptors = components.stream().map(this::describeComponent).toList();
            if (descriptors.stream()
                            .mapToInt(descriptor -> TypeKind.from(descriptor).slotSize())
                            .sum()
                    > MAX_SLOT_COUNT) {
                throw new QueryException(
                        "a row has %d columns, but the limit is %d, in which most 64-bit numbers count twice; select fewer"
                                .formatted(components.size(), MAX_SLOT_COUNT));
            }
            RowType added = new RowType(allocateName("Row"), components);
            addClass(added.descriptor(), builder -> buildRecord(builder, added, descriptors));
            rowTypesByShape.put(components, added);
            type = added;
        }
        return type;
    }

    private void buildRecord(ClassBuilder builder, RowType type, List<ClassDesc> descriptors) {
        ClassDesc owner = type.descriptor();
        ClassDesc superclass = Bytecodes.describeClass(Record.class);
        List<RecordComponentInfo> infos = new ArrayList<>();
        for (Component component : type.components()) {
            String name = RowType.getComponentName(infos.size());
            ClassDesc descriptor = descriptors.get(infos.size());
            infos.add(
                    RecordComponentInfo.of(
                            name,
                            descriptor,
                            SignatureAttribute.of(
                                    component.type() instanceof SqlType.ListType
                                            ? createSignature(component.type())
                                            : Signature.of(descriptor)),
                            RuntimeVisibleAnnotationsAttribute.of(listAnnotations(component))));
            builder.withField(name, descriptor, ACC_PRIVATE | ACC_FINAL)
                    .withMethodBody(
                            name,
                            MethodTypeDesc.of(descriptor),
                            ACC_PUBLIC,
                            code ->
                                    code.aload(0)
                                            .getfield(owner, name, descriptor)
                                            .return_(TypeKind.from(descriptor)));
        }
        // ACC_SYNTHETIC exempts a row from the copy at the cut; see DeepCopiers.isCopyObservable.
        builder.withFlags(ACC_PUBLIC | ACC_FINAL | ACC_SYNTHETIC)
                .withSuperclass(superclass)
                .with(RecordAttribute.of(infos))
                .withMethodBody(
                        INIT_NAME,
                        describeConstructor(type),
                        ACC_PUBLIC,
                        code -> {
                            code.aload(0).invokespecial(superclass, INIT_NAME, MTD_void);
                            for (int index = 0; index < descriptors.size(); index++) {
                                code.aload(0)
                                        .loadLocal(
                                                TypeKind.from(descriptors.get(index)),
                                                code.parameterSlot(index))
                                        .putfield(
                                                owner,
                                                RowType.getComponentName(index),
                                                descriptors.get(index));
                            }
                            code.return_();
                        });
        delegateMethod(builder, "toString", MethodTypeDesc.of(CD_String), "describeRow");
        delegateMethod(builder, "hashCode", MethodTypeDesc.of(CD_int), "hashRow");
        delegateMethod(builder, "equals", MethodTypeDesc.of(CD_boolean, CD_Object), "equalsRow");
    }

    /** The engine compares encodings, so these methods need not be fast. */
    private static void delegateMethod(
            ClassBuilder builder, String name, MethodTypeDesc type, String runtimeName) {
        builder.withMethodBody(
                name,
                type,
                ACC_PUBLIC,
                code -> {
                    for (int slot = 0; slot <= type.parameterCount(); slot++) {
                        code.aload(slot);
                    }
                    Bytecodes.invokeMethod(
                            code,
                            Bytecodes.findMethod(
                                    Values.class, runtimeName, type.parameterCount() + 1));
                    code.return_(TypeKind.from(type.returnType()));
                });
    }

    private Signature.RefTypeSig createSignature(SqlType type) {
        ClassDesc descriptor = describeType(type, /* isNullable= */ true);
        return type instanceof SqlType.ListType(SqlType elementType)
                ? Signature.ClassTypeSig.of(
                        descriptor, Signature.TypeArg.of(createSignature(elementType.toExternal())))
                : (Signature.RefTypeSig) Signature.of(descriptor);
    }

    private static List<Annotation> listAnnotations(Component component) {
        List<Annotation> annotations = new ArrayList<>();
        if (component.isDescending()) {
            annotations.add(Annotation.of(Bytecodes.describeClass(Descending.class)));
        }
        if (component.columnName() != null) {
            annotations.add(
                    Annotation.of(
                            Bytecodes.describeClass(ColumnName.class),
                            AnnotationElement.ofString("value", component.columnName())));
            SqlType type =
                    component.type() instanceof SqlType.External(SqlType internal)
                            ? internal
                            : component.type();
            while (type instanceof SqlType.ListType(SqlType elementType)) {
                type = elementType;
            }
            if (type instanceof SqlType.Decimal(int precision, int scale)) {
                annotations.add(
                        Annotation.of(
                                Bytecodes.describeClass(Decimal.class),
                                AnnotationElement.ofInt("precision", precision),
                                AnnotationElement.ofInt("scale", scale)));
            }
        }
        return annotations;
    }
}
