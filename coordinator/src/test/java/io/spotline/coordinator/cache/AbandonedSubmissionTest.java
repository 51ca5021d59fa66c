package io.spotline.coordinator.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.CacheUse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A submission has recorded its use of a cache, but its job has never been logged. */
class AbandonedSubmissionTest {
    private final OpenSubmissions submissions = new OpenSubmissions();

    @Test
    void releasesItsEntriesAtTheNextLeadersCollection() {
        assertThat(isEntryActive(/* elapsedMinutes= */ 5)).isFalse();
    }

    @Test
    void releasesItsEntriesAfterAnHour() {
        submissions.addSubmission(0, 0);

        assertThat(isEntryActive(/* elapsedMinutes= */ 0)).isTrue();
        assertThat(isEntryActive(/* elapsedMinutes= */ 60)).isFalse();
    }

    private boolean isEntryActive(int elapsedMinutes) {
        long nowMicros = TimeUnit.MINUTES.toMicros(elapsedMinutes);
        CacheUse use =
                CacheUse.newBuilder().addKeyIds("key").setExpiryMicros(Long.MAX_VALUE).build();
        return new EntrySelection(
                        List.of(use),
                        each -> submissions.canBeInSubmission(each, nowMicros),
                        nowMicros)
                .isActiveEntry("key-1");
    }
}
