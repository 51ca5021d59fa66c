package io.spotline.cli.cluster;

import java.util.List;

/** Gives the workers of one machine consecutive ports, if their arguments have {@code --port=N}. */
public final class WorkerPorts {
    private static final String PREFIX = "--port=";

    private WorkerPorts() {}

    /** Adds {@code distance} to the port, unless that is 0, which selects a free one. */
    public static List<String> shiftPort(List<String> arguments, int distance) {
        return arguments.stream()
                .map(
                        argument ->
                                argument.matches(PREFIX + "[1-9][0-9]{0,4}")
                                        ? PREFIX
                                                + (Integer.parseInt(
                                                                argument.substring(PREFIX.length()))
                                                        + distance)
                                        : argument)
                .toList();
    }

    /** A worker without a slot, as one on demand, takes a free port. */
    static List<String> assignPort(List<String> arguments, int slot) {
        return slot < 0
                ? arguments.stream().filter(argument -> !argument.startsWith(PREFIX)).toList()
                : shiftPort(arguments, slot);
    }
}
