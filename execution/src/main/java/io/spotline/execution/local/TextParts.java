package io.spotline.execution.local;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.format.source.SourceReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the text outputs whose files can be read back only if a manifest lists them. */
final class TextParts {
    /** Emits whether {@link LineReader#open} skips a prefix, or the last line is empty. */
    private static final class LossCheckFormat implements InputFormat<Boolean> {
        @Override
        public Class<Boolean> getRecordType() {
            return Boolean.class;
        }

        @Override
        public boolean isSplittable() {
            return false;
        }

        @Override
        public void readRecords(FileSplit split, Emitter<Boolean> output) throws IOException {
            try (LineReader lines = LineReader.open(split);
                    LineReader verbatimLines = LineReader.openVerbatim(split)) {
                if (!verbatimLines.readLine()) {
                    return;
                }
                boolean skipsPrefix =
                        !lines.readLine() || lines.getLength() != verbatimLines.getLength();
                boolean isLastLineEmpty;
                do {
                    isLastLineEmpty = verbatimLines.getLength() == 0;
                } while (verbatimLines.readLine());
                output.emit(skipsPrefix || isLastLineEmpty);
            }
        }
    }

    private TextParts() {}

    /**
     * Returns whether the rules for unlisted files change or refuse a file below {@code directory}.
     */
    static boolean needsManifest(Path directory) throws IOException {
        List<Boolean> losses = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path part : paths.filter(Files::isRegularFile).toList()) {
                SourceReader.readFile(
                        () -> Files.newInputStream(part),
                        Files.size(part),
                        part.toString(),
                        new LossCheckFormat(),
                        losses::add);
            }
        } catch (MalformedRecordException _) {
            return true;
        }
        return losses.contains(true);
    }
}
