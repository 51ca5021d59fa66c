package io.spotline.execution.jvm;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Reports each call that can leave a value in the JDK or in a logging library. Their static fields
 * belong to the process, so no digest covers them. A method counts unless it is known to be
 * harmless.
 */
public final class GlobalStateProbe {
    /** Implemented by the loader of the probed classes. */
    public interface Listener {
        void recordGlobalStateCall();
    }

    private static final Pattern LOGGING_CLASS =
            Pattern.compile(
                    "org\\.slf4j\\.|ch\\.qos\\.logback\\.|org\\.apache\\.(logging|log4j|commons\\.logging)\\.|java\\.util\\.logging\\.");
    private static final Pattern LOGGING_METHOD =
            Pattern.compile(
                    "(get|is|at|log|fine|warn)\\w*|trace|debug|config|info|error|fatal|severe");
    private static final Pattern JDK_CLASS = Pattern.compile("(javax?|jdk|(com\\.)?sun)\\.");

    /** A stage's identity covers the properties, the locale and the time zone. */
    private static final Pattern DIGESTED_SETTING =
            Pattern.compile(
                    "java\\.(lang\\.System\\.\\w*Propert\\w+|util\\.\\w*(Locale|TimeZone)\\.setDefault)");

    /** These change only their receiver and arguments, unless {@link JvmWideCalls} lists them. */
    private static final Pattern STATELESS_METHOD =
            Pattern.compile(
                    "java\\.(io|math|text|time(?!\\.zone\\.ZoneRulesProvider)|lang(?!\\.management)"
                            + "|nio(?!.*\\.newFileSystem)|util(?!\\.prefs|\\.ResourceBundle))\\."
                            + "|java\\.net\\.(UR[IL]|URL(De|En)coder)\\.|java\\.sql\\.(Date|Time|Timestamp)\\."
                            + "|java\\.security\\.(AccessController|MessageDigest|SecureRandom)\\.(?!getProvider)"
                            + "|javax\\.xml\\.|sun\\.misc\\.Unsafe\\.|.*\\.(is|get(?!Provider))\\w*$");

    private static final StackWalker STACK_WALKER =
            StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private GlobalStateProbe() {}

    public static boolean isLoggingClass(String className) {
        return LOGGING_CLASS.matcher(className).lookingAt();
    }

    /** Returns {@code classFile} with the probes; empty if it is malformed or has no room. */
    public static Optional<byte[]> insertProbes(byte[] classFile) {
        return CodeRewriter.rewriteClass(
                classFile,
                member -> mayChangeState(member) || JvmWideCalls.isReflection(member),
                (_, code, element) -> copyElement(code, element));
    }

    private static void copyElement(CodeBuilder code, CodeElement element) {
        boolean needsProbe =
                switch (element) {
                    // ReflectionGuard checks the target of a reflective call.
                    case InvokeInstruction call -> mayChangeState(call.method());
                    case InvokeDynamicInstruction call ->
                            call.invokedynamic().bootstrap().arguments().stream()
                                    .anyMatch(
                                            argument ->
                                                    argument instanceof MethodHandleEntry handle
                                                            && needsProbe(handle));
                    default -> false;
                };
        if (needsProbe) {
            code.invokestatic(
                    ClassDesc.of(GlobalStateProbe.class.getName()),
                    "recordCaller",
                    ConstantDescs.MTD_void);
        }
        code.with(element);
    }

    private static boolean needsProbe(MethodHandleEntry handle) {
        return mayChangeState(handle.reference()) || JvmWideCalls.isReflection(handle.reference());
    }

    private static boolean mayChangeState(MemberRefEntry member) {
        return mayChangeState(JvmWideCalls.getClassName(member), member.name().stringValue());
    }

    static boolean mayChangeState(String className, String methodName) {
        if (isLoggingClass(className)) {
            return !LOGGING_METHOD.matcher(methodName).matches();
        }
        String name = className + "." + methodName;
        return JvmWideCalls.isJvmWide(className, methodName)
                ? !DIGESTED_SETTING.matcher(name).matches()
                : JDK_CLASS.matcher(name).lookingAt()
                        && !STATELESS_METHOD.matcher(name).lookingAt();
    }

    /** Only the inserted code calls this. */
    public static void recordCaller() {
        recordCall(STACK_WALKER.getCallerClass());
    }

    /** What a logging library does by itself does not depend on the job. */
    static void recordCall(Class<?> caller) {
        if (caller.getClassLoader() instanceof Listener listener
                && !isLoggingClass(caller.getName())) {
            listener.recordGlobalStateCall();
        }
    }
}
