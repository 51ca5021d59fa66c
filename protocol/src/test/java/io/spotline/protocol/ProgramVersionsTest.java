package io.spotline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.SideOutput;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProgramVersionsTest {
    private static SideOutput createPart(String fileName, long digest) {
        return SideOutput.newBuilder().putFileDigests(fileName, digest).build();
    }

    private static List<Long> combineParts(List<SideOutput> parts) {
        return ProgramVersions.combineDigests(SideOutputs.sumParts(parts).getFileDigestsMap());
    }

    @Test
    void digestDependsOnlyOnTheDistinctEntries() {
        SideOutput tool = createPart("tool", 1);
        SideOutput script = createPart("/script", 2);

        assertThat(combineParts(List.of(tool, script, tool)))
                .hasSize(1)
                .isEqualTo(combineParts(List.of(script, tool)))
                .isNotEqualTo(combineParts(List.of(tool, createPart("/script", 3))));
    }

    @Test
    void twoVersionsOfAFileProveNothingInAnyLaterSum() {
        SideOutput mixed =
                SideOutputs.sumParts(List.of(createPart("tool", 1), createPart("tool", 2)));

        assertThat(combineParts(List.of(mixed, createPart("tool", 2)))).isEmpty();
    }

    @Test
    void tooManyFilesProveNothing() {
        assertThat(
                        combineParts(
                                IntStream.rangeClosed(0, ProgramVersions.MAX_FILE_COUNT)
                                        .mapToObj(index -> createPart("/file" + index, 1))
                                        .toList()))
                .isEmpty();
    }
}
