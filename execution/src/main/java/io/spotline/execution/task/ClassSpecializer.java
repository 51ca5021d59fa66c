package io.spotline.execution.task;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Instantiates <i>templates</i>: the classes that call a job's functions and codecs for each
 * record.
 *
 * <p>The JIT compiler keeps one type profile per call site. In a class that all stages share, these
 * calls are megamorphic, so nothing is inlined and every record is allocated. A specializer defines
 * a hidden copy of a template for each combination of its arguments' classes. An operator is an
 * argument of the previous one, so each distinct chain of operators compiles to one loop. Stages
 * and branches with equal functions share their copies. See journal/specialized-operators.md.
 *
 * <p>A template has one constructor, whose arguments include every object that it calls. Its copy
 * has another name, so it has no nested class and no lambda that captures {@code this}, and callers
 * use it only through a supertype.
 */
public final class ClassSpecializer {
    /** Instantiates the templates themselves, which are usually compiled already. */
    public static final ClassSpecializer DISABLED = new ClassSpecializer(null);

    private static final ClassValue<Constructor<?>> CONSTRUCTORS =
            new ClassValue<>() {
                @Override
                protected Constructor<?> computeValue(Class<?> template) {
                    return findConstructor(template);
                }
            };

    // Each key has the template, followed by the classes of the arguments.
    private final @Nullable Map<List<Class<?>>, Constructor<?>> constructorsByClasses;

    /** The copies are unloaded when the new specializer and their instances are unreachable. */
    public ClassSpecializer() {
        this(new ConcurrentHashMap<>());
    }

    private ClassSpecializer(@Nullable Map<List<Class<?>>, Constructor<?>> constructorsByClasses) {
        this.constructorsByClasses = constructorsByClasses;
    }

    /** Returns an instance of {@code template} or of its copy, as the supertype {@code T}. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <T> T createInstance(Class<?> template, @Nullable Object... arguments) {
        try {
            return (T) selectConstructor(template, arguments).newInstance(arguments);
        } catch (InvocationTargetException exception) {
            if (exception.getCause() instanceof Error error) {
                throw error;
            }
            throw exception.getCause() instanceof RuntimeException cause
                    ? cause
                    : new UndeclaredThrowableException(exception.getCause());
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("Cannot instantiate template=" + template.getName(), exception);
        }
    }

    private Constructor<?> selectConstructor(Class<?> template, @Nullable Object[] arguments) {
        if (constructorsByClasses == null) {
            return CONSTRUCTORS.get(template);
        }
        List<Class<?>> classes = new ArrayList<>(List.of(template));
        for (Object argument : arguments) {
            classes.add(argument == null ? Void.class : argument.getClass());
        }
        return constructorsByClasses.computeIfAbsent(
                classes, _ -> findConstructor(copyClass(template)));
    }

    private static Class<?> copyClass(Class<?> template) {
        try (InputStream classFile =
                Objects.requireNonNull(
                        template.getResourceAsStream(template.getSimpleName() + ".class"))) {
            return MethodHandles.privateLookupIn(template, MethodHandles.lookup())
                    .defineHiddenClass(classFile.readAllBytes(), /* initialize= */ true)
                    .lookupClass();
        } catch (IOException | IllegalAccessException exception) {
            throw new LinkageError("Cannot copy template=" + template.getName(), exception);
        }
    }

    private static Constructor<?> findConstructor(Class<?> type) {
        Constructor<?> constructor = type.getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        return constructor;
    }
}
