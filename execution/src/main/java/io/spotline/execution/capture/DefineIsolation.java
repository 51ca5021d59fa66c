package io.spotline.execution.capture;

import io.spotline.execution.capture.CodeDigester.Code;
import io.spotline.execution.capture.CodeDigester.Reach;
import io.spotline.execution.capture.CodeDigester.Scope;
import java.util.Collections;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Proves that {@code Job.define} cannot change what the job's static initializer gave a library.
 */
final class DefineIsolation {
    private DefineIsolation() {}

    /**
     * True if {@code define} and the job's constructor use no library, and share no static field
     * with {@code initializer} except by reading a primitive, a string or a logger.
     */
    static boolean isIsolated(JobClasses classes, Code initializer) {
        Code define =
                CodeDigester.digestDefinition(
                        classes, Scope.DEFINITION, /* includesInitializer= */ false);
        return define.reach().compareTo(Reach.LIBRARIES) < 0
                && initializer.reach() != Reach.WHOLE_JAR
                && Collections.disjoint(
                        listFieldNames(classes, define, DefineIsolation::canHoldMutableObject),
                        listFieldNames(classes, initializer, _ -> true));
    }

    /** Omits the classes, because code can refer to a field through a subclass. */
    private static Set<String> listFieldNames(
            JobClasses classes, Code code, Predicate<MemberName> isCountedRead) {
        return Stream.concat(
                        code.staticFields().stream().filter(isCountedRead),
                        code.methods().stream()
                                .flatMap(
                                        method ->
                                                classes
                                                        .getBody(method)
                                                        .assignedStaticFields
                                                        .stream()))
                .map(MemberName::name)
                .collect(Collectors.toSet());
    }

    private static boolean canHoldMutableObject(MemberName field) {
        String type = field.descriptor();
        return type.length() > 1
                && !type.equals(String.class.descriptorString())
                && !MethodBody.isLoggerType(type);
    }
}
