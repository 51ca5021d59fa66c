package io.spotline.testbed.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.spotline.testbed.trace.TraceEvent.Kind;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceTest {
    private static final String HEADER = "time_s,event,target,value";

    @Test
    void acceptsByteOrderMarkCrlfAndBlankLastLines() {
        String text = "\uFEFF" + HEADER + "\r\n1.5,revoke,3,30\r\n9,kill_leader,,300\r\n\r\n";
        assertThat(Trace.parseTrace(text, "night.csv").events())
                .containsExactly(
                        new TraceEvent(1.5, Kind.REVOKE, 3, 30),
                        new TraceEvent(9, Kind.KILL_LEADER, 0, 300));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"time_s\",\"event\",\"target\",\"value\"\n\"1.5\",\"revoke\",\"3\",\"30\"",
                ",time_s,event,target,value\n0,1.5,revoke,3.0,30.0\n,,,,",
                "Event, Time_S, Target, Value, Note\nrevoke, 1.5, 3, 30,\"zone a, rack 2\""
            })
    void acceptsFilesSavedBySpreadsheetsAndDataFrames(String text) {
        assertThat(Trace.parseTrace(text, "night.csv").events())
                .containsExactly(new TraceEvent(1.5, Kind.REVOKE, 3, 30));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "time_s;event;target;value", HEADER + ",value", "\"" + HEADER})
    void rejectsFileWithoutUnambiguousHeader(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Trace.parseTrace(text, "night.csv"))
                .withMessageContainingAll("night.csv", "line 1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "6,evict,1,0 | unknown event 'evict'",
                "6,revoke,1 | expected 4 fields",
                "NaN,revoke,1,0 | time_s='NaN'",
                "6,revoke,-1,0 | target='-1'",
                "6,pause,1, | value=''",
                "6,price,8,0.3 | target=8 is not a pool",
                "4,restore,1, | sort the rows"
            })
    void namesLineAndCauseOfMalformedRow(String row, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Trace.parseTrace(HEADER + "\n5,revoke,1,0\n" + row, "night.csv"))
                .withMessageContainingAll("night.csv, line 3", expectedMessage);
    }

    @Test
    void scalesDurationsButNotPrices() {
        Trace trace = Trace.parseTrace(HEADER + "\n10,price,1,0.5\n20,revoke,1,30", "night.csv");
        assertThat(trace.scaleTime(10).events())
                .containsExactly(
                        new TraceEvent(1, Kind.PRICE, 1, 0.5),
                        new TraceEvent(2, Kind.REVOKE, 1, 3));
    }

    @ParameterizedTest
    @EnumSource(TraceProfile.class)
    void generatedTraceIsRepeatableAndSurvivesWriteAndRead(TraceProfile profile)
            throws IOException {
        StringBuilder text = new StringBuilder();
        TraceGenerator.generateTrace(profile, 5, 1500).writeTrace(text);
        assertThat(Trace.parseTrace(text.toString(), "night.csv"))
                .isEqualTo(TraceGenerator.generateTrace(profile, 5, 1500))
                .isNotEqualTo(TraceGenerator.generateTrace(profile, 6, 1500));
    }

    @Test
    void revocationCountsMatchProfiles() {
        Trace steady = TraceGenerator.generateTrace(TraceProfile.STEADY, 1, 0);
        assertThat(countRevocations(steady, 0, 28_800)).isBetween(1450L, 1720L);
        Trace crash = TraceGenerator.generateTrace(TraceProfile.CRASH, 1, 0).limitSlots(800);
        assertThat(countRevocations(crash, 3600, 3660)).isBetween(385L, 410L);
    }

    private static long countRevocations(Trace trace, double startSeconds, double endSeconds) {
        return trace.events().stream()
                .filter(event -> event.kind() == Kind.REVOKE)
                .filter(event -> event.timeSeconds() >= startSeconds)
                .filter(event -> event.timeSeconds() <= endSeconds)
                .count();
    }
}
