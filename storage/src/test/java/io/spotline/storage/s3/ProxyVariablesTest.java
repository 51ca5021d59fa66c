package io.spotline.storage.s3;

import static io.spotline.storage.s3.ProxyVariables.createConfiguration;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

class ProxyVariablesTest {
    private static final URI ENDPOINT = URI.create("http://s3.store.test:9000");

    @ParameterizedTest
    @CsvSource({
        ".store.test, true",
        "store.test, true",
        "*.store.test, true",
        "'other.test, S3.Store.Test', true",
        "store.test:9000, true",
        "*, true",
        "store.test:9001, false",
        "ore.test, false",
        "s3-store.test, false",
        "'10.0.0.0/8,[::1],', false"
    })
    void bypassesProxyForListedDomains(String noProxy, boolean isBypassed) {
        ProxyConfiguration configuration =
                createConfiguration(
                        ENDPOINT, Map.of("http_proxy", "proxy.test:3128", "NO_PROXY", noProxy));

        assertThat(configuration.nonProxyHosts().stream().anyMatch(ENDPOINT.getHost()::matches))
                .isEqualTo(isBypassed);
    }

    @Test
    void selectsProxyBySchemeOfEndpoint() {
        Map<String, String> environment = Map.of("HTTPS_PROXY", "http://user:p%3Aw+d@proxy.test");

        assertThat(createConfiguration(ENDPOINT, environment).host()).isNull();
        assertThat(createConfiguration(null, environment))
                .extracting(
                        ProxyConfiguration::scheme,
                        ProxyConfiguration::host,
                        ProxyConfiguration::port,
                        ProxyConfiguration::username,
                        ProxyConfiguration::password)
                .containsExactly("http", "proxy.test", 80, "user", "p:w+d");
    }

    @Test
    void namesMalformedVariableWithoutItsPassword() {
        assertThatThrownBy(() -> createConfiguration(null, Map.of("https_proxy", "u:secret@a b")))
                .hasMessageContaining("https_proxy")
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @CsvSource({"http://127.0.0.1:9000", "http://localhost", "http://[::1]:9000"})
    void bypassesProxyForLoopbackEndpoint(URI endpoint) {
        assertThat(createConfiguration(endpoint, Map.of("http_proxy", "proxy.test:3128")).host())
                .isNull();
    }
}
