package io.spotline.execution.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AliasDigesterTest {
    private final ValueDigester digester =
            new ValueDigester(new ExactShapes(new JobClasses(getClass()), _ -> 0L));
    private final Object[] table = {new long[1], ""};

    @Test
    void traversesTheSameCapturedValuesOnce() {
        assertThat(compareTraversals(captureValues(table, 1), captureValues(table, 2)).isReusable())
                .isFalse();
    }

    @Test
    @ExpectedToFail("A traversal is reused only if all captured objects are the same")
    void traversesASharedTableOnceBesideARecordOfEachStage() {
        AliasDigester second =
                compareTraversals(
                        captureValues(table, new long[] {1}), captureValues(table, new long[] {2}));

        assertThat(second.isReusable()).isFalse();
    }

    @Test
    void traversesOtherCapturedValuesAgain() {
        assertThat(
                        compareTraversals(
                                        captureValues(table, table[0]),
                                        captureValues(table, new long[1]))
                                .isReusable())
                .isTrue();
        compareTraversals(captureValues(table, 1), captureValues(1, table));
    }

    @Test
    void traversesAValueThatRefersToEitherLambdaAgain() {
        table[1] = captureValues(table, 1);

        compareTraversals(table[1], captureValues(table, 2));
        compareTraversals(captureValues(table, 2), table[1]);
    }

    /** Returns the second traversal, which is reusable only if it has not reused the first. */
    private AliasDigester compareTraversals(Object firstRoot, Object secondRoot) {
        AliasDigester first = new AliasDigester(digester);
        AliasDigester second = new AliasDigester(digester);
        assertThat(first.digestAliasing(List.of(firstRoot), null)).isPresent();
        assertThat(second.digestAliasing(List.of(secondRoot), first))
                .isEqualTo(new AliasDigester(digester).digestAliasing(List.of(secondRoot), null));
        return second;
    }

    private static Supplier<Object> captureValues(Object first, Object second) {
        return () -> List.of(first, second);
    }
}
