package io.spotline.execution.loader;

import io.spotline.execution.jvm.InitializerProbe;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The classes of one loader that can have state in their static fields. Thread-safe. */
final class InitializedClasses {
    private final Set<Class<?>> definedClasses = ConcurrentHashMap.newKeySet();

    /** The names of the classes whose static initializers have not started. */
    private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

    private volatile boolean hasUnobservedClass;

    byte[] observeClass(String className, byte[] classFile) {
        byte[] observed = InitializerProbe.insertProbe(classFile).orElse(null);
        if (observed == null) {
            recordUnobservedClass();
            return classFile;
        }
        if (!Arrays.equals(observed, classFile)) {
            pendingNames.add(className);
        }
        return observed;
    }

    void recordUnobservedClass() {
        hasUnobservedClass = true;
    }

    void recordDefinition(Class<?> type) {
        definedClasses.add(type);
    }

    void recordInitializer(Class<?> type) {
        pendingNames.remove(type.getName());
    }

    /**
     * Returns the classes whose fields can be read without running an initializer; empty if that is
     * unknown.
     */
    Optional<List<Class<?>>> listClasses() {
        return hasUnobservedClass
                ? Optional.empty()
                : Optional.of(definedClasses.stream().filter(this::isInitialized).toList());
    }

    private boolean isInitialized(Class<?> type) {
        return !pendingNames.contains(type.getName())
                && (type.getSuperclass() == null || isInitialized(type.getSuperclass()));
    }
}
