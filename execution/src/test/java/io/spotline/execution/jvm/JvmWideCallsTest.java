package io.spotline.execution.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;

/** The nested classes are examined and never run. */
class JvmWideCallsTest {
    static final class ClassLiteral {
        Object findSetter() throws ReflectiveOperationException {
            return Locale.class.getMethod("setDefault", Locale.class);
        }
    }

    static final class ClassNameString {
        Object findSetter() throws ReflectiveOperationException {
            return Class.forName("java.lang.System")
                    .getMethod("setProperty", String.class, String.class);
        }
    }

    static final class HandleLookup {
        Object findSetter() throws ReflectiveOperationException {
            return MethodHandles.lookup()
                    .findStatic(
                            TimeZone.class,
                            "setDefault",
                            MethodType.methodType(void.class, TimeZone.class));
        }
    }

    static final class PropertiesWriter {
        void changeProperty() {
            System.getProperties().setProperty("job.setting", "changed");
        }
    }

    static final class SettingsReader {
        List<Object> readSettings() {
            return List.of(
                    Locale.getDefault(),
                    System.getProperties().getProperty("settings", "load"),
                    "setAccessible");
        }
    }

    static final class UnrelatedReflection {
        Object findSetter(Class<?> type) throws ReflectiveOperationException {
            return type.getMethod("setDefault", String.class);
        }
    }

    @Test
    void findsSettersThatAreNamedByStrings() throws IOException {
        assertThat(findCall(ClassLiteral.class)).contains("java.util.Locale.setDefault");
        assertThat(findCall(ClassNameString.class)).contains("java.lang.System.setProperty");
        assertThat(findCall(HandleLookup.class)).contains("java.util.TimeZone.setDefault");
    }

    @Test
    void findsChangesThroughThePropertiesObject() throws IOException {
        assertThat(findCall(PropertiesWriter.class)).contains("java.lang.System.getProperties");
    }

    @Test
    void ignoresReadsAndUnrelatedStrings() throws IOException {
        assertThat(findCall(SettingsReader.class)).isEmpty();
        assertThat(findCall(UnrelatedReflection.class)).isEmpty();
    }

    private static Optional<String> findCall(Class<?> type) throws IOException {
        try (InputStream classFile =
                type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return JvmWideCalls.findCall(classFile.readAllBytes());
        }
    }
}
