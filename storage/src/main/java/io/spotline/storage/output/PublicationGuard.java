package io.spotline.storage.output;

import io.spotline.storage.object.WriteGuard;
import java.io.IOException;

/** What a leader knows about the attempts at the atomic step of one publication. */
@FunctionalInterface
public interface PublicationGuard extends WriteGuard {
    /** Returns whether a quorum confirms this leader, and no leader has ended the job. */
    boolean isCurrentLeader();

    /** Returns whether the latest {@link #beginAttempt} has found every part intact. */
    default boolean hasVerifiedParts() {
        return false;
    }

    /** Reports that the attempt has ended before its atomic step. */
    default void abortAttempt() throws IOException {}

    /** Returns true only if no attempt of any leader can have taken effect. */
    default boolean isUnpublished() {
        return false;
    }
}
