package io.spotline.cli.cluster;

import java.nio.file.Path;

/** The directory with {@code bin/} and {@code lib/} that this process runs from. */
public final class Installation {
    private static final String HOME_PROPERTY = "spotline.home";

    private Installation() {}

    public static Path getLauncher() {
        return getHome().resolve("bin/spotline");
    }

    public static Path getExamplesJar() {
        return getHome().resolve("lib/spotline-examples.jar");
    }

    public static Path getJobTemplate() {
        return getHome().resolve("template");
    }

    /** Returns a Maven repository with the artifacts that jobs compile against. */
    public static Path getMavenRepository() {
        return getHome().resolve("maven");
    }

    private static Path getHome() {
        String home = System.getProperty(HOME_PROPERTY);
        if (home == null) {
            throw new IllegalStateException(
                    "the system property " + HOME_PROPERTY + " is not set; use bin/spotline");
        }
        return Path.of(home);
    }
}
