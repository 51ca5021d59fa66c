package io.spotline.execution.capture;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the method that implements a lambda or method reference. The JDK has a public API for that
 * only if the lambda is serializable, so this reads the constant pool of the lambda's class.
 */
final class Lambdas {
    private Lambdas() {}

    static boolean isLambda(Class<?> type) {
        return type.isHidden() && type.isSynthetic();
    }

    /** Returns the implementation method, and any boxing methods that adapt it. */
    static List<MemberName> listCalledMethods(Class<?> lambdaClass) {
        try {
            Method getConstantPool = Class.class.getDeclaredMethod("getConstantPool");
            getConstantPool.setAccessible(true);
            Object pool = getConstantPool.invoke(lambdaClass);
            Method getTag = pool.getClass().getMethod("getTagAt", int.class);
            Method getMember = pool.getClass().getMethod("getMemberRefInfoAt", int.class);
            int size = (Integer) pool.getClass().getMethod("getSize").invoke(pool);
            List<MemberName> methods = new ArrayList<>();
            for (int index = 1; index < size; index++) {
                if (getTag.invoke(pool, index).toString().endsWith("METHODREF")) {
                    String[] member = (String[]) getMember.invoke(pool, index);
                    // The name of the lambda's own class contains an address.
                    if (!member[0].contains("$$Lambda")
                            && !(member[0].equals("java/lang/Object")
                                    && member[1].equals("<init>"))) {
                        methods.add(MemberName.fromInternalName(member[0], member[1], member[2]));
                    }
                }
            }
            return methods;
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("Cannot inspect " + lambdaClass.getName(), exception);
        }
    }
}
