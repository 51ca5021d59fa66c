package io.spotline.execution.external;

import io.spotline.protocol.message.DependencyKind;
import java.util.Comparator;
import java.util.Locale;

/** Names one value of a machine; see dependency.proto. */
public record DependencyKey(DependencyKind kind, String name) implements Comparable<DependencyKey> {
    private static final Comparator<DependencyKey> ORDER =
            Comparator.comparing(DependencyKey::kind).thenComparing(DependencyKey::name);

    @Override
    public int compareTo(DependencyKey other) {
        return ORDER.compare(this, other);
    }

    /** Returns a noun phrase for users. */
    public String describeValue() {
        return switch (kind) {
            case DEPENDENCY_KIND_USER -> "the user, groups or umask of the worker";
            case DEPENDENCY_KIND_ENVIRONMENT -> "the environment of the worker";
            case DEPENDENCY_KIND_INHERITED_VARIABLE, DEPENDENCY_KIND_VARIABLE ->
                    "the environment variable " + name;
            case DEPENDENCY_KIND_JAR ->
                    "the jar, in which a library has looked up %s by name,"
                            .formatted(name.isEmpty() ? "classes" : name);
            case DEPENDENCY_KIND_PROPERTY -> "the system property " + name;
            case DEPENDENCY_KIND_ENTRY ->
                    "the existence, type, mode, owner or link target of " + name;
            case DEPENDENCY_KIND_WRITE_TARGET -> "the type, mode, owner or links of " + name;
            case DEPENDENCY_KIND_HASHED_PATH ->
                    "the existence of a file below " + HashedPaths.getDirectory(name);
            default ->
                    "the %s of %s"
                            .formatted(
                                    kind.name()
                                            .replace("DEPENDENCY_KIND_", "")
                                            .replace('_', ' ')
                                            .toLowerCase(Locale.ROOT),
                                    name);
        };
    }
}
