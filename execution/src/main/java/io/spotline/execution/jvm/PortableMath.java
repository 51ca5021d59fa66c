package io.spotline.execution.jvm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import javax.management.JMException;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link Math} give the results of {@link StrictMath}, which are the same on every processor.
 * The launcher disables HotSpot's intrinsics with {@link #JVM_OPTIONS}. A JVM without these, as of
 * a unit test, gets an agent that redirects the calls and method references of all classes. The
 * agent misses reflective calls, and the results and method references that exist already.
 */
final class PortableMath {
    private static final List<String> METHOD_NAMES =
            List.of("sin", "cos", "tan", "tanh", "log", "log10", "exp", "pow", "cbrt");

    static final String JVM_OPTIONS =
            METHOD_NAMES.stream()
                    .map("_d"::concat)
                    .collect(
                            Collectors.joining(
                                    ",",
                                    "-XX:+UnlockDiagnosticVMOptions -XX:DisableIntrinsic=",
                                    ""));

    private static final ClassDesc MATH = ClassDesc.of("java.lang.Math");
    private static final ClassDesc STRICT_MATH = ClassDesc.of("java.lang.StrictMath");

    /** Each intrinsic differs for at least 3% of the arguments. */
    private static final int SAMPLE_COUNT = 200;

    private static boolean isEnabled;

    private PortableMath() {}

    static synchronized void enablePortableMath() {
        if (!isEnabled && hasDifferentResult()) {
            try {
                redirectCalls(InstrumentationAgent.loadAgent());
            } catch (IOException
                    | JMException
                    | ReflectiveOperationException
                    | UnmodifiableClassException e) {
                throw new IllegalStateException(
                        "Math gives other results in this JVM than on a worker; start it with "
                                + JVM_OPTIONS,
                        e);
            }
        }
        isEnabled = true;
    }

    private static boolean hasDifferentResult() {
        for (int index = 1; index <= SAMPLE_COUNT; index++) {
            double x = index / 7.0;
            double[] actual = {
                Math.sin(x),
                Math.cos(x),
                Math.tan(x),
                Math.tanh(1 / x),
                Math.log(x),
                Math.log10(x),
                Math.exp(x),
                Math.pow(10, x),
                Math.cbrt(x)
            };
            double[] expected = {
                StrictMath.sin(x),
                StrictMath.cos(x),
                StrictMath.tan(x),
                StrictMath.tanh(1 / x),
                StrictMath.log(x),
                StrictMath.log10(x),
                StrictMath.exp(x),
                StrictMath.pow(10, x),
                StrictMath.cbrt(x)
            };
            if (!Arrays.equals(actual, expected)) {
                return true;
            }
        }
        return false;
    }

    private static void redirectCalls(Instrumentation instrumentation)
            throws UnmodifiableClassException {
        // First, so that the transformer loads no class that it needs itself.
        rewriteClass(readClassFile(PortableMath.class));
        instrumentation.addTransformer(
                new ClassFileTransformer() {
                    @Override
                    public byte @Nullable [] transform(
                            ClassLoader loader,
                            String name,
                            Class<?> type,
                            ProtectionDomain domain,
                            byte[] classFile) {
                        return rewriteClass(classFile);
                    }
                },
                /* canRetransform= */ true);
        for (Class<?> type : instrumentation.getAllLoadedClasses()) {
            if (instrumentation.isModifiableClass(type)) {
                byte[] classFile = readClassFile(type);
                if (classFile.length == 0 || rewriteClass(classFile) != null) {
                    instrumentation.retransformClasses(type);
                }
            }
        }
    }

    /** Returns no bytes for a generated class. */
    private static byte[] readClassFile(Class<?> type) {
        try (InputStream input =
                type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return input == null ? new byte[0] : input.readAllBytes();
        } catch (IOException _) {
            return new byte[0];
        }
    }

    /** Returns null if nothing changes. */
    private static byte @Nullable [] rewriteClass(byte[] classFile) {
        if (!new String(classFile, ISO_8859_1).contains("java/lang/Math")) {
            return null;
        }
        byte[] rewritten =
                CodeRewriter.rewriteClass(
                                classFile,
                                PortableMath::isIntrinsic,
                                (_, code, element) -> copyElement(code, element))
                        .orElse(classFile);
        return Arrays.equals(rewritten, classFile) ? null : rewritten;
    }

    private static boolean isIntrinsic(MemberRefEntry member) {
        return member.owner().matches(MATH) && METHOD_NAMES.contains(member.name().stringValue());
    }

    private static void copyElement(CodeBuilder code, CodeElement element) {
        switch (element) {
            case InvokeInstruction call when isIntrinsic(call.method()) ->
                    code.invokestatic(STRICT_MATH, call.name().stringValue(), call.typeSymbol());
            case InvokeDynamicInstruction site ->
                    code.invokedynamic(
                            DynamicCallSiteDesc.of(
                                    site.bootstrapMethod(),
                                    site.name().stringValue(),
                                    site.typeSymbol(),
                                    site.bootstrapArgs().stream()
                                            .map(PortableMath::redirectHandle)
                                            .toArray(ConstantDesc[]::new)));
            default -> code.with(element);
        }
    }

    private static ConstantDesc redirectHandle(ConstantDesc argument) {
        return argument instanceof DirectMethodHandleDesc handle
                        && handle.owner().equals(MATH)
                        && METHOD_NAMES.contains(handle.methodName())
                ? MethodHandleDesc.ofMethod(
                        handle.kind(), STRICT_MATH, handle.methodName(), handle.invocationType())
                : argument;
    }
}
