package io.spotline.execution;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.execution.loader.JobClassLoader;
import java.beans.Statement;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The listener refuses each JVM-wide call, so none is made. */
class JvmWideCallsTest {
    @TempDir Path directory;

    private static final class Setters {
        static Method findSetter() throws NoSuchMethodException {
            return Locale.class.getMethod(String.join("", "set", "Default"), Locale.class);
        }
    }

    public static final class Invocation implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            return Setters.findSetter().invoke(null, Locale.getDefault());
        }
    }

    public static final class NestedInvocation implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            return Method.class
                    .getMethod("invoke", Object.class, Object[].class)
                    .invoke(Setters.findSetter(), null, new Object[] {Locale.getDefault()});
        }
    }

    public static final class MethodReference implements Callable<Object> {
        interface Invoker {
            Object invokeMethod(Object receiver, Object[] arguments) throws Exception;
        }

        @Override
        public Object call() throws Exception {
            Invoker invoker = Setters.findSetter()::invoke;
            return invoker.invokeMethod(null, new Object[] {Locale.getDefault()});
        }
    }

    public static final class Handle implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            return MethodHandles.lookup().unreflect(Setters.findSetter());
        }
    }

    public static final class CallerSensitiveHandle implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            return MethodHandles.lookup()
                    .findStatic(System.class, "load", methodType(void.class, String.class));
        }
    }

    public static final class LoaderConstruction implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            return URLClassLoader.class
                    .getConstructor(URL[].class)
                    .newInstance((Object) new URL[0]);
        }
    }

    public static final class ClassDefinition extends ClassLoader implements Callable<Object> {
        @Override
        public Object call() {
            return defineClass(null, new byte[0], 0, 0);
        }
    }

    public static final class BeanStatement implements Callable<Object> {
        @Override
        public Object call() {
            return new Statement(Locale.class, "setDefault", new Object[] {Locale.getDefault()});
        }
    }

    public static final class PropertiesAccess implements Callable<Object> {
        @Override
        public Object call() {
            return System.getProperties();
        }
    }

    public static final class FieldAccess implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            Locale.class.getDeclaredField("defaultFormatLocale").setAccessible(true);
            return true;
        }
    }

    public static final class ArrayAccess implements Callable<Object> {
        @Override
        public Object call() {
            AccessibleObject.setAccessible(Locale.class.getDeclaredFields(), true);
            return true;
        }
    }

    public static final class PrivateLookup implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            return MethodHandles.privateLookupIn(Locale.class, MethodHandles.lookup());
        }
    }

    public static final class UnsafeAccess implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            Class<?> type = Class.forName("sun.misc.Unsafe");
            Field instance = type.getDeclaredField("theUnsafe");
            instance.trySetAccessible();
            return type.getMethod("staticFieldBase", Field.class)
                    .invoke(instance.get(null), Locale.class.getDeclaredField("defaultLocale"));
        }
    }

    public static final class HarmlessReflection implements Callable<Object> {
        @Override
        public Object call() throws Exception {
            Setters.class.getDeclaredConstructor().setAccessible(true);
            String.class.getMethod("length").trySetAccessible();
            StringBuilder text = StringBuilder.class.getConstructor(String.class).newInstance("a");
            // The branches and the handler need stack map frames.
            for (String name : List.of("append", "absent")) {
                try {
                    StringBuilder.class.getMethod(name, String.class).invoke(text, name);
                } catch (NoSuchMethodException _) {
                    text.append(
                            MethodHandles.lookup()
                                    .findStatic(
                                            Locale.class, "getDefault", methodType(Locale.class))
                                    .type());
                }
            }
            return text.toString();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Invocation, calls java.util.Locale.setDefault by reflection",
        "NestedInvocation, calls java.lang.reflect.Method.invoke by reflection",
        "MethodReference, java.lang.reflect.Method.invoke|java.util.Locale.setDefault",
        "Handle, calls java.util.Locale.setDefault by reflection",
        "CallerSensitiveHandle, by reflection",
        "LoaderConstruction, calls java.net.URLClassLoader.<init> by reflection",
        "FieldAccess, private access to .*Locale.defaultFormatLocale",
        "ArrayAccess, private access to .*Locale",
        "PrivateLookup, private access to class java.util.Locale",
        "UnsafeAccess, calls sun.misc.Unsafe.staticFieldBase by reflection",
        "ClassDefinition, defineClass",
        "BeanStatement, refers to java.beans.Statement.<init>",
        "PropertiesAccess, refers to java.lang.System.getProperties"
    })
    void announcesCallBeforeItIsMade(String className, String expectedPattern) {
        assertThatThrownBy(() -> callInJob(className))
                .isInstanceOf(SecurityException.class)
                .hasMessageFindingMatch(expectedPattern);
    }

    @Test
    void announcesNoOtherReflection() throws Exception {
        assertThat(callInJob("HarmlessReflection")).isEqualTo("aappend()Locale");
    }

    public static final class ParallelSum implements Callable<Object> {
        @Override
        public Object call() {
            return DoubleStream.of(1, 2).parallel().sum();
        }
    }

    @Test
    void announcesNoParallelStream() throws Exception {
        assertThat(callInJob("ParallelSum")).isEqualTo(3.0);
    }

    private Object callInJob(String className) throws Exception {
        JobClassLoader loader =
                new JobClassLoader(
                        JobJars.createJar(directory, JvmWideCallsTest.class),
                        description -> {
                            throw new SecurityException(description);
                        });
        try {
            Class<?> type = loader.loadClass(JvmWideCallsTest.class.getName() + "$" + className);
            return ((Callable<?>) type.getConstructor().newInstance()).call();
        } finally {
            loader.closeJar();
        }
    }
}
