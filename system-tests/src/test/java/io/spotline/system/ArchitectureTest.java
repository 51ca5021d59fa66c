package io.spotline.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClass.Predicates;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The order of the modules and packages, and the scheduler's field ownership and purity. */
class ArchitectureTest {
    /** From the top. A module depends on lower layers only, and not on its own layer. */
    private static final List<List<String>> LAYERS =
            List.of(
                    List.of("cli"),
                    List.of("testbed"),
                    List.of("coordinator", "worker"),
                    List.of("scheduler"),
                    List.of("execution", "sql"),
                    List.of("format"),
                    List.of("plan"),
                    List.of("protocol"),
                    List.of("storage"),
                    List.of("examples"),
                    List.of("genomics"),
                    List.of("api"));

    /** Reads of a clock, of the environment or of a global random source, and parallel streams. */
    private static final String IMPURE_METHODS =
            "java\\.lang\\.System\\.(?!arraycopy).*|java\\.lang\\.(Strict)?Math\\.random"
                    + "|java\\.util\\.UUID\\.randomUUID|java\\.time\\..*\\.now|.*\\.parallel(Stream)?";

    private static final JavaClasses CLASSES =
            new ClassFileImporter()
                    .withImportOption(new ImportOption.DoNotIncludeTests())
                    .importPackages("io.spotline");

    @Test
    void dependenciesPointDownward() {
        for (int layerIndex = 0; layerIndex < LAYERS.size(); layerIndex++) {
            for (String module : LAYERS.get(layerIndex)) {
                Stream<String> forbiddenModules =
                        LAYERS.subList(0, layerIndex + 1).stream()
                                .flatMap(List::stream)
                                .filter(other -> !other.equals(module));
                forbidDependencies(module, forbiddenModules);
            }
        }
    }

    @Test
    void engineDoesNotKnowTheExamples() {
        for (String module :
                List.of(
                        "coordinator",
                        "worker",
                        "scheduler",
                        "execution",
                        "format",
                        "plan",
                        "protocol",
                        "storage")) {
            forbidDependencies(module, Stream.of("examples", "genomics"));
        }
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.spotline.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void coordinatorCannotRunJobCode() {
        for (String module : List.of("coordinator", "scheduler")) {
            forbidDependencies(module, Stream.of("execution"));
        }
    }

    @Test
    void oneClassAssignsEachSchedulerField() {
        assertThat(listSchedulerClasses().flatMap(type -> type.getFields().stream()))
                .isNotEmpty()
                .allSatisfy(
                        field ->
                                assertThat(listWriters(field))
                                        .as("the classes that assign %s", field.getFullName())
                                        .hasSizeLessThan(2));
    }

    private static Stream<JavaClass> listSchedulerClasses() {
        return CLASSES.stream().filter(Predicates.resideInAPackage("io.spotline.scheduler.."));
    }

    /** Returns the top-level classes that assign {@code field} after its initialization. */
    private static Stream<String> listWriters(JavaField field) {
        return field.getAccessesToSelf().stream()
                .filter(access -> access.getAccessType() == JavaFieldAccess.AccessType.SET)
                .filter(
                        access ->
                                !access.getOrigin().isConstructor()
                                        || !access.getOriginOwner().equals(field.getOwner()))
                .map(access -> access.getOriginOwner().getName().replaceFirst("\\$.*", ""))
                .distinct();
    }

    @Test
    void schedulerUsesNoClockThreadOrIo() {
        noClasses()
                .that()
                .resideInAPackage("io.spotline.scheduler..")
                .should()
                .dependOnClassesThat(
                        Predicates.resideInAnyPackage(
                                        "java.io..",
                                        "java.nio..",
                                        "java.net..",
                                        "java.util.concurrent..",
                                        "io.netty..",
                                        "org.slf4j..",
                                        "io.spotline.storage..",
                                        "io.spotline.protocol.transport..")
                                .or(Predicates.assignableTo(Thread.class))
                                .or(Predicates.assignableTo(java.time.InstantSource.class)))
                .orShould()
                .callMethodWhere(
                        DescribedPredicate.describe("is impure", ArchitectureTest::isImpure))
                .orShould()
                .callConstructor(Random.class)
                .orShould()
                .callConstructor(SplittableRandom.class)
                .check(CLASSES);
    }

    private static boolean isImpure(JavaMethodCall call) {
        return (call.getTargetOwner().getName() + "." + call.getName()).matches(IMPURE_METHODS);
    }

    private static void forbidDependencies(String module, Stream<String> forbiddenModules) {
        String[] packages =
                forbiddenModules.map(name -> "io.spotline." + name + "..").toArray(String[]::new);
        if (packages.length > 0) {
            noClasses()
                    .that()
                    .resideInAPackage("io.spotline." + module + "..")
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(packages)
                    .check(CLASSES);
        }
    }
}
