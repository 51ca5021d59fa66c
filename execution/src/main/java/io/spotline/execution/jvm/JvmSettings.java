package io.spotline.execution.jvm;

import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;

/** A snapshot of the JVM's default locales, default time zone and system properties. */
public record JvmSettings(
        Locale locale,
        Locale formatLocale,
        Locale displayLocale,
        TimeZone timeZone,
        Map<Object, Object> properties) {
    public static JvmSettings captureSettings() {
        return new JvmSettings(
                Locale.getDefault(),
                Locale.getDefault(Locale.Category.FORMAT),
                Locale.getDefault(Locale.Category.DISPLAY),
                TimeZone.getDefault(),
                Map.copyOf(System.getProperties()));
    }

    /** Sets the locale and the time zone that job code gets on every machine. */
    public static void applyJobDefaults() {
        Locale.setDefault(Locale.US);
        TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
        System.getProperties()
                .putAll(
                        Map.of(
                                "user.language",
                                "en",
                                "user.country",
                                "US",
                                "user.timezone",
                                "UTC"));
    }

    void restoreSettings() {
        Locale.setDefault(locale);
        Locale.setDefault(Locale.Category.FORMAT, formatLocale);
        Locale.setDefault(Locale.Category.DISPLAY, displayLocale);
        TimeZone.setDefault(timeZone);
        System.getProperties().keySet().retainAll(properties.keySet());
        System.getProperties().putAll(properties);
    }
}
