package io.spotline.execution.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which edits of a job's source change the identity of an operator whose records are Rows. */
class CodeDigesterTest {
    private static final String SOURCE =
            """
            import java.util.List;
            import java.util.function.*;

            public class Edited {
                record Row(long value, List<Cell> cells, Level level) {
                    public long value() { return value + 101; }
                    public String toString() { return "row102"; }
                    long getUnusedValue() { return 103; }
                }
                record Cell(long value) {
                    Cell { value += 104; }
                }
                enum Level {
                    LOW;
                    public String toString() { return "level105"; }
                }
                enum Rule {
                    FIRST(106) { long apply() { return weight + 107; } };
                    final long weight;
                    Rule(long weight) { this.weight = weight; }
                    abstract long apply();
                }
                static class Processor implements LongSupplier {
                    public long getAsLong() { return 108; }
                }
                static class Key {
                    public int hashCode() { return 109; }
                }
                public static final List<Object> FUNCTIONS = List.of(
                        (Supplier<Object>) Processor::new,
                        (Supplier<Object>) () -> new Key(),
                        (ToLongFunction<String>) name -> Rule.valueOf(name).apply(),
                        (Predicate<Thread.State>) state ->
                                switch (state) { case BLOCKED -> true; default -> false; });
            }
            """;

    @TempDir Path directory;

    private OperatorIdentity identifyOperator(String source) throws Exception {
        Path classes = Files.createTempDirectory(directory, "classes");
        Path file = Files.writeString(classes.resolve("Edited.java"), source);
        assertThat(
                        ToolProvider.getSystemJavaCompiler()
                                .run(null, null, null, "-proc:none", "" + file))
                .isZero();
        try (URLClassLoader loader = new URLClassLoader(new URL[] {classes.toUri().toURL()})) {
            Class<?> jobClass = loader.loadClass("Edited");
            List<Object> functions =
                    List.copyOf((List<?>) jobClass.getField("FUNCTIONS").get(null));
            OperatorFunctions operator =
                    new OperatorFunctions("operator", loader.loadClass("Edited$Row"), functions);
            return new OperatorIdentifier(jobClass, List.of(operator), false)
                    .identifyOperator(operator);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "a record's accessor, 101, 0",
        "a record's toString, 102, 0",
        "a component's constructor, 104, 0",
        "an enum component's toString, 105, 0",
        "the argument of an enum constant, 106, 0",
        "the body of an enum constant, 107, 0",
        "a class behind a constructor reference, 108, 0",
        "the hashCode of a class without a supertype, 109, 0",
        "the label of an enum switch, BLOCKED, WAITING"
    })
    void editChangesTheIdentity(String description, String text, String replacement)
            throws Exception {
        assertThat(identifyOperator(SOURCE.replace(text, replacement)))
                .as(description)
                .isNotEqualTo(identifyOperator(SOURCE));
    }

    @Test
    void editOfAnUncalledMethodKeepsTheIdentity() throws Exception {
        assertThat(identifyOperator("\n" + SOURCE.replace("103", "0")))
                .isEqualTo(identifyOperator(SOURCE));
    }
}
