package io.spotline.execution.file;

import io.spotline.api.FileEncoder;
import io.spotline.api.MalformedRecordException;
import io.spotline.execution.file.FileOutput.EncodedRecord;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.format.sink.CompressedOutput;
import io.spotline.storage.manifest.FileLists;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes one section for each run of records with the same key. */
public final class SectionCompressor extends Operator<EncodedRecord> {
    private record OpenSection(
            String key,
            SegmentOutput segments,
            CompressedOutput content,
            FileEncoder.SectionWriter writer) {}

    private final OperatorContext context;
    private final FileOutput<?> definition;
    private final Operator<FileItem> output;
    private @Nullable OpenSection section;
    private int sectionCount;

    public SectionCompressor(
            OperatorContext context, FileOutput<?> definition, Operator<FileItem> output) {
        this.context = context;
        this.definition = definition;
        this.output = output;
        Closeable releaseCompressor =
                () -> {
                    if (section != null) {
                        section.segments().discardSegments();
                        section.content().close();
                    }
                };
        context.task().registerResource(releaseCompressor);
    }

    @Override
    public void emit(EncodedRecord record) {
        context.task().recordActivity();
        try {
            if (section == null || !section.key().equals(record.key())) {
                finishSection();
                section = openSection(record.key());
            }
            section.writer().writeRecord(record.bytes());
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        } catch (Throwable cause) {
            throw context.recordFailure(null, cause);
        }
    }

    @Override
    public void finishInput() {
        try {
            finishSection();
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
        if (context.task().getPartitionIndex() == 0) {
            definition
                    .listKeysWithFiles(context)
                    .forEach(key -> output.emit(FileItem.createKeyItem(key)));
        }
    }

    private OpenSection openSection(String key) throws IOException {
        context.task().checkCancellation();
        if (++sectionCount > FileLists.MAX_FILE_COUNT) {
            throw new MalformedRecordException(FileLists.LIMIT_MESSAGE);
        }
        FileEncoder<?> encoder = definition.createEncoder(context, key);
        SegmentOutput segments = new SegmentOutput(context.task(), definition.name(), key, output);
        CompressedOutput content =
                new CompressedOutput(definition.format().getCompression(), segments);
        return new OpenSection(key, segments, content, encoder.openSection(content));
    }

    private void finishSection() throws IOException {
        if (section != null) {
            byte[] summary = section.writer().finishSection();
            section.content().close();
            long length = section.segments().finishSegments();
            output.emit(new FileItem(section.key(), FileItem.Kind.SECTION, length, 0, summary));
            section = null;
        }
    }
}
