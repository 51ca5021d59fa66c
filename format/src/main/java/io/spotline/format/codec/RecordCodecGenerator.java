package io.spotline.format.codec;

import static io.spotline.format.codec.HiddenClassBuilder.describeClass;
import static io.spotline.format.codec.HiddenClassBuilder.invokeHandle;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.spotline.format.codec.DataType.Component;
import io.spotline.format.codec.DataType.Composite;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Generates a hidden class with straight-line code for one record type. The class reaches the
 * record through constant method handles, so the record can be private and in any class loader.
 */
final class RecordCodecGenerator {
    private static final ClassDesc WRITER = describeClass(ByteWriter.class);
    private static final ClassDesc READER = describeClass(ByteReader.class);
    private static final ClassDesc ENCODER = describeClass(Encoder.class);
    private static final ClassDesc CODEC = describeClass(Codec.class);
    private static final MethodTypeDesc ENCODE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
    private static final MethodTypeDesc DECODE = MethodTypeDesc.of(CD_Object, READER);
    private static final int BUFFER_SLOT = 1;
    private static final int RECORD_SLOT = 2;

    private final Composite record;
    private final boolean isOrdered;
    private final boolean isKey;
    private final HiddenClassBuilder hiddenClass = new HiddenClassBuilder();

    private RecordCodecGenerator(Composite record, boolean isOrdered, boolean isKey) {
        this.record = record;
        this.isKey = isKey;
        this.isOrdered = isOrdered;
    }

    static Codec<?> generateCodec(Composite record, boolean isKey) {
        return (Codec<?>) new RecordCodecGenerator(record, false, isKey).generateInstance();
    }

    @SuppressWarnings("unchecked")
    static Encoder<Object> generateOrderEncoder(Composite record) {
        return (Encoder<Object>) new RecordCodecGenerator(record, true, true).generateInstance();
    }

    private Object generateInstance() {
        String className = record.type().getSimpleName() + (isOrdered ? "OrderEncoder" : "Codec");
        Class<?> type = isOrdered ? Encoder.class : Codec.class;
        return hiddenClass.createInstance(className, type, this::addMethods);
    }

    private void addMethods(ClassBuilder builder) {
        builder.withMethodBody("encode", ENCODE, ClassFile.ACC_PUBLIC, this::buildEncode);
        if (!isOrdered) {
            builder.withMethodBody("decode", DECODE, ClassFile.ACC_PUBLIC, this::buildDecode);
        }
    }

    /** Long components are stored first, where a shuffle entry can share one with its key. */
    private List<Component> getStoredComponents() {
        if (isOrdered) {
            return record.components();
        }
        return record.components().stream()
                .sorted(Comparator.comparing(component -> component.declaredType() != long.class))
                .toList();
    }

    private void buildEncode(CodeBuilder code) {
        if (record.components().isEmpty()) {
            // Readers count records by their bytes, so every record needs at least one.
            code.aload(BUFFER_SLOT).iconst_0();
            invokeWriter(code, "write", boolean.class);
        }
        int positionSlot = code.allocateLocal(TypeKind.INT);
        for (Component component : getStoredComponents()) {
            boolean isInverted = isOrdered && component.isDescending();
            if (isInverted) {
                code.aload(BUFFER_SLOT)
                        .invokevirtual(WRITER, "getPosition", MethodTypeDesc.of(CD_int))
                        .istore(positionSlot);
            }
            if (component.declaredType().isPrimitive()) {
                code.aload(BUFFER_SLOT);
                loadComponent(code, component);
                invokeWriter(code, isOrdered ? "writeOrdered" : "write", component.declaredType());
            } else {
                hiddenClass.loadConstant(
                        code,
                        ENCODER,
                        isOrdered
                                ? OrderEncoders.createEncoder(component.type())
                                : isKey
                                        ? Codecs.createKeyCodec(component.type())
                                        : Codecs.createCodec(component.type()));
                code.aload(BUFFER_SLOT);
                loadComponent(code, component);
                code.invokeinterface(ENCODER, "encodeNullable", ENCODE);
            }
            if (isInverted) {
                code.aload(BUFFER_SLOT)
                        .iload(positionSlot)
                        .invokevirtual(
                                WRITER, "invertBytesFrom", MethodTypeDesc.of(CD_void, CD_int));
            }
        }
        code.return_();
    }

    private void buildDecode(CodeBuilder code) {
        if (record.components().isEmpty()) {
            invokeReader(code, boolean.class).pop();
        }
        Map<String, Integer> slotsByName = new HashMap<>();
        for (Component component : getStoredComponents()) {
            if (component.declaredType().isPrimitive()) {
                invokeReader(code, component.declaredType());
            } else {
                hiddenClass.loadConstant(code, CODEC, Codecs.createCodec(component.type()));
                code.aload(BUFFER_SLOT).invokeinterface(CODEC, "decodeNullable", DECODE);
            }
            TypeKind kind = TypeKind.from(component.declaredType());
            int slot = code.allocateLocal(kind);
            code.storeLocal(kind, slot);
            slotsByName.put(component.name(), slot);
        }
        MethodHandle constructor = findConstructor(record);
        hiddenClass.loadConstant(code, CD_MethodHandle, constructor);
        for (Component component : record.components()) {
            code.loadLocal(
                    TypeKind.from(component.declaredType()),
                    slotsByName.getOrDefault(component.name(), -1));
        }
        invokeHandle(code, constructor.type()).areturn();
    }

    private void loadComponent(CodeBuilder code, Component component) {
        MethodHandle getter =
                isKey && component.isComparedByAccessor()
                        ? findAccessor(component)
                        : findGetter(record, component);
        hiddenClass.loadConstant(code, CD_MethodHandle, getter);
        invokeHandle(code.aload(RECORD_SLOT), getter.type());
    }

    private MethodHandle findAccessor(Component component) {
        try {
            Method accessor = record.type().getDeclaredMethod(component.name());
            accessor.setAccessible(true);
            return eraseTypes(MethodHandles.lookup().unreflect(accessor));
        } catch (ReflectiveOperationException exception) {
            throw createAccessException(record, exception);
        }
    }

    /** Reads the field, because an overridden accessor need not return the constructor's value. */
    static MethodHandle findGetter(Composite record, Component component) {
        try {
            Field field = record.type().getDeclaredField(component.name());
            field.setAccessible(true);
            return eraseTypes(MethodHandles.lookup().unreflectGetter(field));
        } catch (ReflectiveOperationException exception) {
            throw createAccessException(record, exception);
        }
    }

    static MethodHandle findConstructor(Composite record) {
        Class<?>[] parameterTypes =
                record.components().stream().map(Component::declaredType).toArray(Class<?>[]::new);
        try {
            Constructor<?> constructor = record.type().getDeclaredConstructor(parameterTypes);
            constructor.setAccessible(true);
            return eraseTypes(MethodHandles.lookup().unreflectConstructor(constructor));
        } catch (ReflectiveOperationException exception) {
            throw createAccessException(record, exception);
        }
    }

    private static IllegalArgumentException createAccessException(
            Composite record, ReflectiveOperationException cause) {
        return new IllegalArgumentException("Cannot access " + record.type().getName(), cause);
    }

    private static void invokeWriter(CodeBuilder code, String prefix, Class<?> type) {
        code.invokevirtual(
                WRITER,
                prefix + capitalizeName(type),
                MethodTypeDesc.of(CD_void, describeClass(type)));
    }

    private static CodeBuilder invokeReader(CodeBuilder code, Class<?> type) {
        return code.aload(BUFFER_SLOT)
                .invokevirtual(
                        READER,
                        "read" + capitalizeName(type),
                        MethodTypeDesc.of(describeClass(type)));
    }

    private static MethodHandle eraseTypes(MethodHandle handle) {
        return handle.asType(handle.type().erase());
    }

    private static String capitalizeName(Class<?> primitive) {
        String name = primitive.getName();
        return Character.toUpperCase(name.charAt(0)) + name.substring(1);
    }
}
