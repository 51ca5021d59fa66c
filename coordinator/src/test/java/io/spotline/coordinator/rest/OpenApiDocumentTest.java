package io.spotline.coordinator.rest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenApiDocumentTest {
    // The handlers are not called.
    private final List<Route> routes = new ApiRoutes(null, null).getRoutes();

    @Test
    void matchesDocumentInRepository() throws IOException {
        Path generated =
                Files.writeString(
                        Path.of("target/openapi.json"), OpenApiDocument.formatDocument(routes));

        assertThat(Path.of("../docs/reference/openapi.json"))
                .as("copy coordinator/target/openapi.json to docs/reference/")
                .hasSameTextualContentAs(generated);
    }

    @Test
    void findsEveryRouteInManual() throws IOException {
        assertThat(Files.readString(Path.of("../docs/reference/rest-api.md")))
                .contains(
                        routes.stream().map(route -> route.method() + " " + route.path()).toList());
    }
}
