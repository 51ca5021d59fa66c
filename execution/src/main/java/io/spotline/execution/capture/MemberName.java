package io.spotline.execution.capture;

/** A field or method, by the binary name of its class and its JVM descriptor. */
record MemberName(String className, String name, String descriptor) {
    static MemberName fromInternalName(String internalClassName, String name, String descriptor) {
        return new MemberName(internalClassName.replace('/', '.'), name, descriptor);
    }

    String getQualifiedName() {
        return className + "." + name;
    }
}
