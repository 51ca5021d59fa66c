package io.spotline.execution.capture;

import io.spotline.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.LocalVariableInfo;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The job's own classes, as opposed to the libraries in its jar. Libraries keep seeds, timestamps
 * and machine properties in static fields, which rarely affect results and which a job cannot
 * change.
 */
final class JobClasses {
    private final Class<?> jobClass;
    private final Predicate<String> ownClassTest;
    private final Map<String, Optional<ClassModel>> modelsByName = new HashMap<>();
    private final Map<MemberName, MethodBody> bodiesByMethod = new HashMap<>();
    private @Nullable JarContent jarContent;

    JobClasses(Class<?> jobClass) {
        this.jobClass = jobClass;
        ownClassTest = selectOwnClasses(jobClass.getName());
    }

    static Predicate<String> selectOwnClasses(String jobClassName) {
        String packageName =
                jobClassName.substring(0, Math.max(0, jobClassName.lastIndexOf('.'))) + ".";
        int secondPeriodIndex = packageName.indexOf('.', packageName.indexOf('.') + 1);
        String packagePrefix =
                secondPeriodIndex < 0
                        ? packageName
                        : packageName.substring(0, secondPeriodIndex + 1);
        return name -> name.startsWith(packagePrefix) || name.indexOf('.') == name.lastIndexOf('.');
    }

    Class<?> getJobClass() {
        return jobClass;
    }

    boolean isInJar(Class<?> type) {
        return jobClass.getClassLoader().equals(type.getClassLoader());
    }

    boolean isOwnClass(Class<?> type) {
        return isInJar(type) && hasOwnPackage(type.getName());
    }

    boolean isLibraryClass(Class<?> type) {
        return isInJar(type) && !hasOwnPackage(type.getName());
    }

    static boolean isEngineClass(String className) {
        return className.startsWith("io.spotline.execution.")
                || className.startsWith("io.spotline.format.");
    }

    /** Returns whether the class belongs neither to the job, nor to Spotline, nor to the JDK. */
    boolean isThirdPartyClass(String className) {
        return !hasOwnPackage(className)
                && !className.startsWith("io.spotline.api.")
                && !className.startsWith("io.spotline.genomics.")
                && !isEngineClass(className)
                && !className.startsWith("java.")
                && !className.startsWith("[")
                && ClassLoader.getPlatformClassLoader()
                                .getResource(className.replace('.', '/') + ".class")
                        == null;
    }

    /** Returns the class file of one of the job's own classes, without loading the class. */
    Optional<ClassModel> findClass(String className) {
        return hasOwnPackage(className)
                ? modelsByName.computeIfAbsent(className, this::parseClass)
                : Optional.empty();
    }

    JarContent getJarContent() {
        if (jarContent == null) {
            jarContent = new JarContent(this);
        }
        return jarContent;
    }

    /** Returns an empty body for a method that is abstract, or not the job's own. */
    MethodBody getBody(MemberName method) {
        return bodiesByMethod.computeIfAbsent(
                method,
                _ ->
                        new MethodBody(
                                findMethod(method)
                                        .flatMap(MethodModel::code)
                                        .map(CodeModel::elementList)
                                        .orElse(List.of())));
    }

    /**
     * Returns the own classes that a library may use: those that it links, those with a library's
     * supertype, and those with instance members that no own code instantiates.
     */
    List<String> listPluginClasses() {
        Set<String> instantiatedNames =
                getJarContent().ownClassNames.stream()
                        .flatMap(name -> findClass(name).stream())
                        .flatMap(
                                model ->
                                        StreamSupport.stream(
                                                model.constantPool().spliterator(), false))
                        .flatMap(
                                entry ->
                                        entry instanceof MethodRefEntry method
                                                        && method.name().equalsString("<init>")
                                                ? Stream.of(getClassName(method.owner()))
                                                : Stream.empty())
                        .collect(Collectors.toSet());
        return getJarContent().ownClassNames.stream()
                .filter(
                        name ->
                                getJarContent().linkedClassNames.contains(name)
                                        || isPluginClass(name, instantiatedNames))
                .toList();
    }

    private boolean isPluginClass(String className, Set<String> instantiatedNames) {
        List<ClassModel> hierarchy = listHierarchy(className);
        List<String> supertypeNames =
                hierarchy.stream().flatMap(model -> listSupertypeNames(model).stream()).toList();
        return !supertypeNames.contains(Job.class.getName())
                && (supertypeNames.stream().anyMatch(this::isThirdPartyClass)
                        || (!instantiatedNames.contains(className)
                                && hierarchy.stream().anyMatch(JobClasses::hasInstanceMember)));
    }

    private static boolean hasInstanceMember(ClassModel model) {
        return Stream.concat(
                        model.fields().stream().map(FieldModel::flags),
                        model.methods().stream()
                                .filter(method -> !method.methodName().equalsString("<init>"))
                                .map(MethodModel::flags))
                .anyMatch(flags -> !flags.has(AccessFlag.STATIC));
    }

    /** Returns the direct superclass and interfaces. */
    static List<String> listSupertypeNames(ClassModel model) {
        return Stream.concat(model.superclass().stream(), model.interfaces().stream())
                .map(JobClasses::getClassName)
                .toList();
    }

    static String getClassName(ClassEntry entry) {
        return entry.asInternalName().replace('/', '.');
    }

    /** Returns the class and its supertypes, as far as they are the job's own. */
    List<ClassModel> listHierarchy(String className) {
        List<ClassModel> models = new ArrayList<>();
        findClass(className)
                .ifPresent(
                        model -> {
                            models.add(model);
                            listSupertypeNames(model)
                                    .forEach(name -> models.addAll(listHierarchy(name)));
                        });
        return models;
    }

    /**
     * Returns the declaration of a possibly inherited method, if it is in the job's own classes.
     */
    Optional<MethodModel> findMethod(MemberName method) {
        for (ClassModel model : listHierarchy(method.className())) {
            for (MethodModel candidate : model.methods()) {
                if (candidate.methodName().equalsString(method.name())
                        && candidate.methodType().equalsString(method.descriptor())) {
                    return Optional.of(candidate);
                }
            }
        }
        return Optional.empty();
    }

    /** Returns the names of a lambda's captured variables; empty without debug information. */
    List<String> listVariableNames(Class<?> lambdaClass) {
        return Lambdas.listCalledMethods(lambdaClass).stream()
                .filter(method -> method.name().startsWith("lambda$"))
                .flatMap(method -> findMethod(method).flatMap(MethodModel::code).stream())
                .flatMap(code -> code.findAttribute(Attributes.localVariableTable()).stream())
                .flatMap(table -> table.localVariables().stream())
                .sorted(Comparator.comparingInt(LocalVariableInfo::slot))
                .map(variable -> variable.name().stringValue())
                .toList();
    }

    /** True below the first two components of the job's package, and in packages with fewer. */
    boolean hasOwnPackage(String className) {
        return ownClassTest.test(className);
    }

    private Optional<ClassModel> parseClass(String className) {
        try (InputStream input =
                jobClass.getClassLoader()
                        .getResourceAsStream(className.replace('.', '/') + ".class")) {
            return input == null
                    ? Optional.empty()
                    : Optional.of(ClassFile.of().parse(input.readAllBytes()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
