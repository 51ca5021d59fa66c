package io.spotline.execution.jvm;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.Optional;

/**
 * Detects a JVM-wide call by reflection before it runs. A job's classes call this class before each
 * reflective invocation or access to a private member, and after each lookup of a method handle, so
 * reflection on other members needs no dedicated JVM.
 */
public final class ReflectionGuard {
    /** Implemented by the loader of the guarded classes. */
    public interface Listener {
        /** Throws to prevent the call. */
        void announceJvmWideCall(String description);
    }

    private static final ClassDesc GUARD_CLASS = ClassDesc.of(ReflectionGuard.class.getName());
    private static final MethodTypeDesc CHECK_CALL_TYPE =
            MethodTypeDesc.of(CD_void, ClassDesc.of(Executable.class.getName()));
    private static final MethodTypeDesc CHECK_HANDLE_TYPE =
            MethodTypeDesc.of(CD_void, CD_MethodHandle);
    private static final MethodTypeDesc CHECK_ACCESS_TYPE = MethodTypeDesc.of(CD_void, CD_Object);
    private static final StackWalker STACK_WALKER =
            StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private ReflectionGuard() {}

    /** Returns {@code classFile} with the checks; empty if it is malformed or has no room. */
    public static Optional<byte[]> insertChecks(byte[] classFile) {
        return CodeRewriter.rewriteClass(
                classFile,
                JvmWideCalls::isReflection,
                (_, code, element) -> copyInstruction(code, element));
    }

    private static void copyInstruction(CodeBuilder code, CodeElement element) {
        if (!(element instanceof InvokeInstruction call
                && JvmWideCalls.isReflection(call.method()))) {
            code.with(element);
        } else if (JvmWideCalls.isPrivateAccess(call.method())) {
            // The target is the last operand, or precedes a flag or a lookup.
            if (call.name().equalsString("setAccessible")
                    || call.name().equalsString("privateLookupIn")) {
                code.dup2().pop();
            } else {
                code.dup();
            }
            code.invokestatic(GUARD_CLASS, "checkAccess", CHECK_ACCESS_TYPE).with(call);
        } else if (call.name().equalsString("invoke")) {
            // Copies the method from below the receiver and the arguments.
            code.dup2_x1().pop2().dup_x2();
            code.invokestatic(GUARD_CLASS, "checkCall", CHECK_CALL_TYPE).with(call);
        } else if (call.name().equalsString("newInstance")) {
            // Copies the constructor from below the arguments.
            code.dup2().pop();
            code.invokestatic(GUARD_CLASS, "checkCall", CHECK_CALL_TYPE).with(call);
        } else {
            code.with(call).dup().invokestatic(GUARD_CLASS, "checkHandle", CHECK_HANDLE_TYPE);
        }
    }

    /** Called by a job's class before it invokes {@code target}. */
    public static void checkCall(Executable target) {
        if (isJvmWide(target) || mayChangeState(target)) {
            reportTarget(STACK_WALKER.getCallerClass(), target);
        }
    }

    /** Called by a job's class before it can use {@code handle}. */
    public static void checkHandle(MethodHandle handle) {
        Member target;
        try {
            target = MethodHandles.reflectAs(Member.class, handle);
        } catch (IllegalArgumentException _) {
            // Such is the handle of a bound or caller-sensitive method, as System.load is.
            announceCall(STACK_WALKER.getCallerClass(), "an unknown method " + handle.type());
            return;
        }
        if (isJvmWide(target) || mayChangeState(target)) {
            reportTarget(STACK_WALKER.getCallerClass(), target);
        }
    }

    private static boolean mayChangeState(Member target) {
        return GlobalStateProbe.mayChangeState(
                target.getDeclaringClass().getName(), getMethodName(target));
    }

    private static void reportTarget(Class<?> caller, Member target) {
        if (isJvmWide(target)) {
            announceCall(caller, describeMember(target));
        } else {
            GlobalStateProbe.recordCall(caller);
        }
    }

    /**
     * Called by a job's class before it gets private access to {@code target}: a member, an array
     * of members, or a class.
     */
    public static void checkAccess(Object target) {
        Object[] targets = target instanceof Object[] array ? array : new Object[] {target};
        for (Object element : targets) {
            if (isJdkInternal(element)) {
                announceAccess(STACK_WALKER.getCallerClass(), element);
            }
        }
    }

    private static boolean isJdkInternal(Object target) {
        if (!(target instanceof Member member)) {
            return target instanceof Class<?> type && isJdkClass(type);
        }
        // Libraries use Unsafe on their own classes. Its methods that locate a field are checked.
        return isJdkClass(member.getDeclaringClass())
                && !member.getDeclaringClass().getName().equals("sun.misc.Unsafe")
                && (member instanceof Field || !Modifier.isPublic(member.getModifiers()));
    }

    private static boolean isJdkClass(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
    }

    private static void announceAccess(Class<?> caller, Object target) {
        GlobalStateProbe.recordCall(caller);
        if (caller.getClassLoader() instanceof Listener listener) {
            listener.announceJvmWideCall(caller.getName() + " gets private access to " + target);
        }
    }

    private static boolean isJvmWide(Member target) {
        Class<?> owner = target.getDeclaringClass();
        return !(owner.getClassLoader() instanceof Listener)
                && JvmWideCalls.isJvmWideOrReflection(owner.getName(), getMethodName(target));
    }

    private static String getMethodName(Member member) {
        return member instanceof Constructor<?> ? "<init>" : member.getName();
    }

    private static String describeMember(Member member) {
        return member.getDeclaringClass().getName() + "." + getMethodName(member);
    }

    private static void announceCall(Class<?> caller, String target) {
        GlobalStateProbe.recordCall(caller);
        if (caller.getClassLoader() instanceof Listener listener) {
            listener.announceJvmWideCall(caller.getName() + " calls " + target + " by reflection");
        }
    }
}
