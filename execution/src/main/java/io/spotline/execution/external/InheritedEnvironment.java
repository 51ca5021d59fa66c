package io.spotline.execution.external;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What a command inherits from the worker. It reads its variables without a system call. */
final class InheritedEnvironment {
    /** These name a machine, a login or a process, configure Spotline, or are replaced. */
    private static final Pattern IGNORED_VARIABLE =
            Pattern.compile(
                    "_|(OLD)?PWD|SHLVL|HOSTNAME|POD_(IP|NAME)|USER|LOGNAME|TERM|TMPDIR|MAIL|INVOCATION_ID"
                            + "|JOURNAL_STREAM|(SSH|SYSTEMD|XDG_SESSION|SPOTLINE|LC)_\\w+"
                            + "|AWS_(ACCESS_KEY_ID|SECRET_ACCESS_KEY|SESSION_TOKEN|CONTAINER_\\w+|ENDPOINT_URL\\w*)"
                            + "|LANG(UAGE)?|TZ");

    private static final Pattern USER_FIELD = Pattern.compile("(Umask|Uid|Gid|Groups):.*");

    private final SortedMap<String, String> variables;

    InheritedEnvironment(Map<String, String> variables) {
        this.variables = new TreeMap<>(variables);
        this.variables.keySet().removeIf(IGNORED_VARIABLE.asMatchPredicate());
    }

    Set<String> listNames() {
        return variables.keySet();
    }

    /** Returns too few bits to identify a secret. */
    long digestVariable(String name) {
        String value = variables.get(name);
        return value == null ? -1 : Hashing.xxh3_64().hashCharsToLong(name + "=" + value) & 0xff;
    }

    long digestVariables() {
        return SecretDigests.digestValue(
                "",
                variables.entrySet().stream()
                        .map(variable -> variable.getKey() + "=" + variable.getValue() + "\0")
                        .collect(Collectors.joining()));
    }

    static long digestUser() throws IOException {
        return Hashing.xxh3_64()
                .hashCharsToLong(
                        Files.readAllLines(Path.of("/proc/self/status")).stream()
                                .filter(USER_FIELD.asMatchPredicate())
                                .collect(Collectors.joining("\n")));
    }

    /**
     * Returns whether {@code status} has the type, mode and owner of a file that a command creates.
     */
    static boolean isLikeNewFile(FileStatus status) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("/proc/self/status"));
        int umask = Integer.parseInt(getLastValue(lines, "Umask:"), 8);
        return status.isRegularFile()
                && (status.mode() & 07777) == (0666 & ~umask)
                && status.userId() == Integer.parseUnsignedInt(getLastValue(lines, "Uid:"));
    }

    private static String getLastValue(List<String> lines, String name) throws IOException {
        return lines.stream()
                .filter(line -> line.startsWith(name))
                .map(line -> line.substring(line.lastIndexOf('\t') + 1))
                .findFirst()
                .orElseThrow(() -> new IOException("/proc/self/status has no line " + name));
    }
}
