package io.spotline.testbed.trace;

import io.spotline.testbed.trace.TraceEvent.Kind;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/** A sequence of faults and prices, sorted by time. All slots are up at time 0. */
public record Trace(List<TraceEvent> events) {
    /** The pool of a slot is {@code slot % POOL_COUNT}. */
    public static final int POOL_COUNT = 8;

    /** No faults and no prices. */
    public static final Trace EMPTY = new Trace(List.of());

    static final String HEADER = "time_s,event,target,value";

    public Trace {
        events = List.copyOf(events);
    }

    /** Throws {@link IllegalArgumentException}, naming the line, if the file is malformed. */
    public static Trace readTrace(Path path) throws IOException {
        return parseTrace(
                new String(Files.readAllBytes(path), StandardCharsets.UTF_8), path.toString());
    }

    static Trace parseTrace(String text, String sourceName) {
        return new Trace(TraceParser.parseEvents(text, sourceName));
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

    private static String formatNumber(double value) {
        return BigDecimal.valueOf(value).toPlainString();
    }
}
