package io.spotline.execution.jvm;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/** An agent that the running JVM loads into itself. It depends on no other class of the engine. */
public final class InstrumentationAgent {
    private static volatile @Nullable Instrumentation instrumentation;

    private InstrumentationAgent() {}

    /** The JVM calls this on the system class loader's copy of this class. */
    public static void agentmain(String arguments, Instrumentation agentInstrumentation) {
        instrumentation = agentInstrumentation;
    }

    public static @Nullable Instrumentation getInstrumentation() {
        return instrumentation;
    }

    /** The JDK prints a warning, and refuses under {@code -XX:-EnableDynamicAgentLoading}. */
    static Instrumentation loadAgent()
            throws IOException, JMException, ReflectiveOperationException {
        Path jar = Files.createTempFile("spotline-agent", ".jar");
        jar.toFile().deleteOnExit();
        writeJar(jar);
        Object reply =
                ManagementFactory.getPlatformMBeanServer()
                        .invoke(
                                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                                "jvmtiAgentLoad",
                                new Object[] {new String[] {'"' + jar.toString() + '"'}},
                                new String[] {String[].class.getName()});
        Object loaded =
                ClassLoader.getSystemClassLoader()
                        .loadClass(InstrumentationAgent.class.getName())
                        .getMethod("getInstrumentation")
                        .invoke(null);
        if (loaded == null) {
            throw new JMException("JVMTI.agent_load replied: " + String.valueOf(reply).strip());
        }
        return (Instrumentation) loaded;
    }

    private static void writeJar(Path jar) throws IOException {
        Class<?> type = InstrumentationAgent.class;
        Manifest manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.putValue("Agent-Class", type.getName());
        attributes.putValue("Can-Retransform-Classes", "true");
        String entryName = type.getName().replace('.', '/') + ".class";
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest);
                InputStream input = type.getResourceAsStream("/" + entryName)) {
            output.putNextEntry(new JarEntry(entryName));
            Objects.requireNonNull(input).transferTo(output);
        }
    }
}
