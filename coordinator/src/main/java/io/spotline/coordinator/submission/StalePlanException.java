package io.spotline.coordinator.submission;

/** Refuses a query's plan, because a file from which it was derived no longer exists as it was. */
public final class StalePlanException extends RequestRefusedException {
    private static final long serialVersionUID = 1;

    StalePlanException(String glob) {
        super(
                ErrorCode.MISSING_INPUT,
                "a file of the input %s was changed or removed while the query was planned; run the query again once the files are complete"
                        .formatted(glob));
    }
}
