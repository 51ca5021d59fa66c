package io.spotline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualLinksTest {
    private static final Pattern LINK = Pattern.compile("]\\(([\\w./-]*)(?:#([\\w-]+))?\\)");

    @Test
    void everyLinkHasItsFileAndHeading() throws IOException {
        List<Path> pages = new ArrayList<>();
        Stream.of(
                        "../README.md",
                        "../CHANGELOG.md",
                        "../benchmarks/README.md",
                        "../testbed/README.md")
                .map(Path::of)
                .forEach(pages::add);
        try (Stream<Path> files = Files.walk(Path.of("../docs"))) {
            files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
        }
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : pages) {
            for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null
                                && !listAnchors(target).contains(link.group(2)))) {
                    brokenLinks.add(page + ": " + link.group());
                }
            }
        }

        assertThat(brokenLinks).isEmpty();
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.startsWith("#"))
                .map(
                        line ->
                                line.replaceAll("^#+ |(?U)[^\\w -]", "")
                                        .replace(' ', '-')
                                        .toLowerCase(Locale.ROOT))
                .toList();
    }
}
