package io.spotline.coordinator;

import static io.spotline.coordinator.TestGroup.parseError;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.ApiError;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts a group of one for each test. */
abstract class SingleMemberFixture {
    @TempDir Path directory;
    TestGroup group;

    @BeforeEach
    void startGroup() throws Exception {
        group = new TestGroup(directory, 1);
        group.startAllMembers();
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    static void assertError(HttpResponse<String> reply, String expectedCode, String expectedText)
            throws IOException {
        ApiError error = parseError(reply);
        assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode);
        assertThat(error.getMessage()).contains(expectedText);
    }
}
