package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.message.BranchDigests;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Digests what the functions of branches capture. A value that many branches share is read once.
 * The static fields that they read are compared with the rest of the job, as those of {@code
 * defineBranch}.
 */
public final class BranchValues {
    private final JobClasses classes;
    private final ValueShapes shapes;
    private final ValueDigester digester;
    private final ValueDigester libraryDigester;

    public BranchValues(Class<?> jobClass) {
        this(new JobClasses(jobClass));
    }

    private BranchValues(JobClasses classes) {
        this.classes = classes;
        shapes = new ValueShapes(classes, false);
        digester = new ValueDigester(shapes);
        libraryDigester = new ValueDigester(new ValueShapes(classes, true));
    }

    /** Returns the digests without {@code plan_digest}. */
    public BranchDigests.Builder digestValues(List<OperatorFunctions> operators) {
        long valueDigest = digestFunctions(digester, operators);
        return BranchDigests.newBuilder()
                .setValueDigest(valueDigest)
                .setLibraryDigest(
                        shapes.hasOmittedFields()
                                ? digestFunctions(libraryDigester, operators)
                                : valueDigest);
    }

    /**
     * Returns an instance in which the objects that {@code operators} capture keep their present
     * digests, or nothing if those differ from {@code expected}. It finds later branches equal to
     * their submission although tasks have filled a memo that they share.
     */
    public Optional<BranchValues> pinValues(
            List<OperatorFunctions> operators, BranchDigests expected) {
        BranchValues pinned = new BranchValues(classes);
        List<ValueDigester> digesters = List.of(pinned.digester, pinned.libraryDigester);
        digesters.forEach(other -> other.setPinning(true));
        BranchDigests digests = pinned.digestValues(operators).build();
        digesters.forEach(other -> other.setPinning(false));
        return Optional.of(pinned).filter(_ -> haveEqualValues(digests, expected));
    }

    /** Digests the present state of {@code value}, or returns nothing if that cannot be read. */
    public OptionalLong digestCurrentState(Object value) {
        long digest = new ValueDigester(new ValueShapes(classes, false)).digestValue(value).value();
        return digest == ValueDigester.UNKNOWN_DIGEST
                ? OptionalLong.empty()
                : OptionalLong.of(digest);
    }

    /** Returns whether the two definitions are known to capture different values. */
    public static boolean differInValues(BranchDigests first, BranchDigests second) {
        return first.getValueDigest() != second.getValueDigest()
                && first.getValueDigest() != ValueDigester.UNKNOWN_DIGEST
                && second.getValueDigest() != ValueDigester.UNKNOWN_DIGEST;
    }

    /** Returns whether the two definitions are known to capture equal values. */
    public static boolean haveEqualValues(BranchDigests first, BranchDigests second) {
        return first.getLibraryDigest() == second.getLibraryDigest()
                && first.getLibraryDigest() != ValueDigester.UNKNOWN_DIGEST;
    }

    private static long digestFunctions(ValueDigester digester, List<OperatorFunctions> operators) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        for (OperatorFunctions operator : operators) {
            for (Object function : operator.functions()) {
                long digest = digester.digestValue(function).value();
                if (digest == ValueDigester.UNKNOWN_DIGEST) {
                    return digest;
                }
                hash.putLong(digest);
            }
        }
        return hash.getAsLong();
    }
}
