package io.spotline.testbed.trace;

import io.spotline.testbed.trace.TraceEvent.Kind;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** A sequence of faults and prices, sorted by time. All slots are up at time 0. */
public record Trace(List<TraceEvent> events) {
    /** The pool of a slot is {@code slot % POOL_COUNT}. */
    public static final int POOL_COUNT = 8;

    /** No faults and no prices. */
    public static final Trace EMPTY = new Trace(List.of());

    private static final String HEADER = "time_s,event,target,value";

    public Trace {
        events = List.copyOf(events);
    }

    /** Throws {@link IllegalArgumentException}, naming the line, if the file is malformed. */
    public static Trace readTrace(Path path) throws IOException {
        return parseTrace(
                new String(Files.readAllBytes(path), StandardCharsets.UTF_8), path.toString());
    }

    static Trace parseTrace(String text, String sourceName) {
        List<String> lines = text.replaceFirst("^\\uFEFF", "").lines().toList();
        if (lines.isEmpty() || !lines.getFirst().strip().equals(HEADER)) {
            throw new IllegalArgumentException(
                    sourceName + ", line 1: expected the header '" + HEADER + "'");
        }
        List<TraceEvent> events = new ArrayList<>();
        for (int lineIndex = 1; lineIndex < lines.size(); lineIndex++) {
            if (lines.get(lineIndex).isBlank()) {
                continue;
            }
            try {
                TraceEvent event = parseEvent(lines.get(lineIndex));
                if (!events.isEmpty() && event.timeSeconds() < events.getLast().timeSeconds()) {
                    throw new IllegalArgumentException(
                            "time_s=%s precedes the previous row's %s; sort the rows by time_s"
                                    .formatted(
                                            event.timeSeconds(), events.getLast().timeSeconds()));
                }
                events.add(event);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(
                        sourceName + ", line " + (lineIndex + 1) + ": " + e.getMessage(), e);
            }
        }
        return new Trace(events);
    }

    public void writeTrace(Appendable output) throws IOException {
        output.append(HEADER).append('\n');
        for (TraceEvent event : events) {
            Kind kind = event.kind();
            output.append(
                            String.join(
                                    ",",
                                    formatNumber(event.timeSeconds()),
                                    kind.getName(),
                                    kind.hasTarget() ? Integer.toString(event.target()) : "",
                                    kind.hasValue() ? formatNumber(event.value()) : ""))
                    .append('\n');
        }
    }

    /** Returns this trace without the rows of slots from {@code slotCount} upward. */
    public Trace limitSlots(int slotCount) {
        return new Trace(
                events.stream()
                        .filter(event -> !event.kind().targetsSlot() || event.target() < slotCount)
                        .toList());
    }

    /** Returns this trace with every time and duration divided by {@code timeScale}. */
    public Trace scaleTime(double timeScale) {
        return mapEvents(
                event ->
                        new TraceEvent(
                                event.timeSeconds() / timeScale,
                                event.kind(),
                                event.target(),
                                event.value() / (event.kind() == Kind.PRICE ? 1 : timeScale)));
    }

    /** Returns this trace with every revocation unannounced. */
    public Trace removeNotices() {
        return mapEvents(
                event ->
                        event.kind() == Kind.REVOKE
                                ? new TraceEvent(
                                        event.timeSeconds(), Kind.REVOKE, event.target(), 0)
                                : event);
    }

    private Trace mapEvents(UnaryOperator<TraceEvent> function) {
        return new Trace(events.stream().map(function).toList());
    }

    private static TraceEvent parseEvent(String line) {
        String[] fields = line.strip().split("\\s*,\\s*", -1);
        if (fields.length != 4) {
            throw new IllegalArgumentException(
                    "expected 4 fields (" + HEADER + "), found " + fields.length);
        }
        Kind kind = parseKind(fields[1]);
        int target = kind.hasTarget() ? parseTarget(fields[2]) : 0;
        if (kind == Kind.PRICE && target >= POOL_COUNT) {
            throw new IllegalArgumentException(
                    "target=" + target + " is not a pool; expected 0 to " + (POOL_COUNT - 1));
        }
        double value = kind.hasValue() ? parseNumber("value", fields[3]) : 0;
        return new TraceEvent(parseNumber("time_s", fields[0]), kind, target, value);
    }

    private static Kind parseKind(String name) {
        for (Kind kind : Kind.values()) {
            if (kind.getName().equals(name)) {
                return kind;
            }
        }
        throw new IllegalArgumentException(
                "unknown event '%s'; expected one of %s"
                        .formatted(name, Arrays.stream(Kind.values()).map(Kind::getName).toList()));
    }

    private static int parseTarget(String text) {
        if (!text.matches("\\d{1,9}")) {
            throw new IllegalArgumentException(
                    "target='" + text + "' is not a non-negative integer");
        }
        return Integer.parseInt(text);
    }

    private static double parseNumber(String columnName, String text) {
        if (!text.matches("(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,2})?")) {
            throw new IllegalArgumentException(
                    columnName + "='" + text + "' is not a non-negative number");
        }
        return Double.parseDouble(text);
    }

    private static String formatNumber(double value) {
        return BigDecimal.valueOf(value).toPlainString();
    }
}
