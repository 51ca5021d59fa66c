package io.spotline.execution.pipe;

import java.util.Map;

/** The locale and time zone of a command, whose output must not depend on those of the worker. */
public enum CommandLocale {
    /** For jobs of releases up to 0.2.0. */
    ASCII,
    /** UTF-8 text that sorts by bytes. The collation of C.UTF-8 varies among C libraries. */
    UTF_8;

    void applyToEnvironment(Map<String, String> environment) {
        environment.put("TZ", "UTC");
        if (this == ASCII) {
            environment.put("LC_ALL", "C");
            return;
        }
        environment.keySet().removeIf(name -> name.startsWith("LC_") || name.equals("LANGUAGE"));
        environment.put("LANG", "C.UTF-8");
        environment.put("LC_COLLATE", "C");
    }
}
