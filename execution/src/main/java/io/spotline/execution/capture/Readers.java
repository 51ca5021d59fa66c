package io.spotline.execution.capture;

import io.spotline.execution.external.ReadKind;
import java.lang.classfile.MethodModel;
import java.util.Collection;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Creates and interprets {@code StageIdentity.reader_names}. */
public final class Readers {
    static final String LIBRARY_METHODS = "<libraries>";
    static final String OWN_METHODS = "<own>";

    private Readers() {}

    /**
     * Returns a test of whether {@code readerNames} includes a method, given as {@code
     * class.method}.
     */
    public static Predicate<String> selectReaders(
            Class<?> jobClass, Collection<String> readerNames) {
        JobClasses classes = new JobClasses(jobClass);
        Set<String> names = Set.copyOf(readerNames);
        return name ->
                names.contains(name)
                        || names.contains(
                                classes.hasOwnPackage(name.substring(0, name.lastIndexOf('.')))
                                        ? OWN_METHODS
                                        : LIBRARY_METHODS);
    }

    /** Returns a test of whether a class name is in one of the job's own packages. */
    public static Predicate<String> selectOwnClasses(String jobClassName) {
        return JobClasses.selectOwnClasses(jobClassName);
    }

    /** Includes the JDK's methods, which are the readers of references to them. */
    static Stream<String> findReaders(JobClasses classes, Collection<MemberName> methods) {
        return methods.stream()
                .filter(
                        method ->
                                isRead(method)
                                        || extendsFile(classes, method.className())
                                        || classes.getBody(method).calledMethods.stream()
                                                .anyMatch(Readers::isRead))
                .map(
                        method ->
                                classes.findMethod(method)
                                                .flatMap(MethodModel::parent)
                                                .map(
                                                        owner ->
                                                                JobClasses.getClassName(
                                                                        owner.thisClass()))
                                                .orElse(method.className())
                                        + "."
                                        + method.name());
    }

    private static boolean extendsFile(JobClasses classes, String className) {
        return classes.listHierarchy(className).stream()
                .anyMatch(model -> JobClasses.listSupertypeNames(model).contains("java.io.File"));
    }

    private static boolean isRead(MemberName method) {
        return ReadKind.classifyMethod(method.className(), method.name(), method.descriptor())
                .isRead();
    }
}
