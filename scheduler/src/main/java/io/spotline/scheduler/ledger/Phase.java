package io.spotline.scheduler.ledger;

import io.spotline.scheduler.model.Attempt;

/** What an attempt is doing, as far as the leader knows. */
enum Phase {
    FETCHING,
    LOST_INPUT,
    /** Waits for a slot, for the job's code, or for a source's first read from the store. */
    QUEUED,
    COMPUTING,
    AWAITING_PIECES,
    /** Assembles or sends its result without a slot. */
    OUTPUT;

    static final int COUNT = values().length;

    static Phase findPhase(Attempt attempt) {
        if (attempt.isUploading()) {
            return OUTPUT;
        }
        if (attempt.isAwaitingPieces) {
            return attempt.isBlocked ? AWAITING_PIECES : OUTPUT;
        }
        if (attempt.hasFetchedInputs) {
            return attempt.hasStarted ? COMPUTING : QUEUED;
        }
        return attempt.isBlocked ? LOST_INPUT : FETCHING;
    }
}
