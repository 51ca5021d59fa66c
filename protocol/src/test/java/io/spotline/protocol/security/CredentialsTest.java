package io.spotline.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @TempDir Path directory;

    @Test
    void bundleIsPrivateAndLoadsAgain() throws IOException {
        Path bundle = directory.resolve("bundle");
        Credentials created = Credentials.createBundle(bundle);
        assertThat(Files.getPosixFilePermissions(bundle))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThat(Files.getPosixFilePermissions(created.getNodeKeyFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));

        Credentials loaded = Credentials.loadBundle(bundle);
        assertThat(loaded.getNodeKey()).isEqualTo(created.getNodeKey());
        assertThat(loaded.matchesApiToken(created.getApiToken())).isTrue();
        assertThat(loaded.matchesApiToken("")).isFalse();
        assertThat(loaded.toString()).doesNotContain(loaded.getApiToken());
    }

    @Test
    void neverOverwritesBundle() throws IOException {
        Credentials created = Credentials.createBundle(directory);
        assertThatIOException()
                .isThrownBy(() -> Credentials.createBundle(directory))
                .withMessageContaining("not empty");
        assertThat(Credentials.loadBundle(directory).getApiToken())
                .isEqualTo(created.getApiToken());
    }

    @Test
    void namesMissingFileAndMalformedKey() throws IOException {
        assertThatIOException()
                .isThrownBy(() -> Credentials.loadBundle(directory))
                .withMessageContaining("ca.pem");
        Files.writeString(Credentials.createBundle(directory).getNodeKeyFile(), "AAAA");
        assertThatIOException()
                .isThrownBy(() -> Credentials.loadBundle(directory))
                .withMessageContaining("malformed");
    }

    @Test
    void refusesTokenOfSeveralLinesWithoutQuotingIt() throws IOException {
        Files.writeString(
                Credentials.createBundle(directory).getApiTokenFile(), "secret1\nsecret2\n");

        assertThatIOException()
                .isThrownBy(() -> Credentials.loadBundle(directory))
                .withMessageContaining("api-token must be one line")
                .withMessageNotContaining("secret");
    }
}
