package io.spotline.genomics;

import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;

/** Parses the header of a whole file. */
@FunctionalInterface
interface HeaderReader<H> {
    H readHeader(FileSplit file) throws IOException;

    /** Reads the header of another file than the task's own, so an error must name that file. */
    default H readFirstHeader(FileSplit firstFile) throws IOException {
        try {
            return readHeader(firstFile);
        } catch (MalformedRecordException exception) {
            throw new MalformedRecordException(
                    "cannot compare the header with that of %s: %s"
                            .formatted(firstFile.describeFile(), exception.getMessage()));
        }
    }
}
