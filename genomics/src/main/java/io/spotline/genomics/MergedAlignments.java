package io.spotline.genomics;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import java.io.IOException;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The alignments of several files under one header, as {@code samtools merge} gives them. A read
 * group or program whose id means something else in an earlier file gets a suffix such as {@code
 * -2}, in the header and in the tags of the file's records.
 */
public record MergedAlignments(SamHeader header, Dataset<SamRecord> records) {
    public static MergedAlignments readFiles(
            Pipeline pipeline, String glob, HeaderFormat<SamRecord> format) {
        SamHeaderMerger merger = new SamHeaderMerger(true);
        Map<String, Map<String, String>> newTagsByFile = new TreeMap<>();
        pipeline.loadHeaders(glob, format)
                .forEach((file, lines) -> newTagsByFile.put(file, merger.addLines(file, lines)));
        SamHeader header = merger.buildHeader();
        Map<String, String> valuesByName = new TreeMap<>();
        LaterHeaderCheck.parseDefinitions(header.getLines())
                .forEach(definition -> valuesByName.put(definition.name(), definition.value()));
        return new MergedAlignments(
                header,
                pipeline.read(glob, new RenamingFormat(format, newTagsByFile, valuesByName)));
    }

    /** {@code valuesByName} has the definitions of the merged header. */
    private record RenamingFormat(
            HeaderFormat<SamRecord> format,
            Map<String, Map<String, String>> newTagsByFile,
            Map<String, String> valuesByName)
            implements InputFormat<SamRecord> {
        @Override
        public Class<SamRecord> getRecordType() {
            return SamRecord.class;
        }

        @Override
        public boolean isSplittable() {
            return format.isSplittable();
        }

        @Override
        public void readRecords(FileSplit split, Emitter<SamRecord> output) throws IOException {
            Map<String, String> newTagsByTag = newTagsByFile.get(split.describeFile());
            Emitter<SamRecord> renamingOutput =
                    record -> output.emit(renameTags(record, newTagsByTag));
            if (format instanceof SamFormat sam) {
                LaterHeaderCheck check = new LaterHeaderCheck(split, valuesByName);
                sam.readRecords(split, check::checkHeaderLine, renamingOutput);
                check.checkProgramTags();
            } else {
                format.readRecords(split, renamingOutput);
            }
        }

        private static SamRecord renameTags(
                SamRecord record, @Nullable Map<String, String> newTagsByTag) {
            if (newTagsByTag == null) {
                throw new MalformedRecordException(
                        "the file was absent or empty when the client loaded the headers; submit the job again");
            }
            if (newTagsByTag.isEmpty()) {
                return record;
            }
            StringJoiner tags = new StringJoiner("\t");
            for (String tag : record.tags().split("\t", -1)) {
                tags.add(newTagsByTag.getOrDefault(tag, tag));
            }
            return record.withTags(tags.toString());
        }
    }
}
