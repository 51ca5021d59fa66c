package io.spotline.execution.pipe;

import java.util.Map;

/** The locale and time zone of a command, whose output must not depend on those of the worker. */
final class CommandLocale {
    private CommandLocale() {}

    /**
     * Selects UTF-8 text that sorts by bytes. The collation of C.UTF-8 varies among C libraries.
     */
    static void applyToEnvironment(Map<String, String> environment) {
        environment.put("TZ", "UTC");

        environment.keySet().removeIf(name -> name.startsWith("LC_") || name.equals("LANGUAGE"));
        environment.put("LANG", "C.UTF-8");
        environment.put("LC_COLLATE", "C");
    }
}
