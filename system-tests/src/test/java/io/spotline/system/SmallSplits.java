package io.spotline.system;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.PinnedObject;
import io.spotline.api.Pipeline;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Reads each file as splits of {@code splitBytes}, which the engine would choose only for
 * gigabytes.
 */
record SmallSplits<T>(InputFormat<T> format, long splitBytes) implements InputFormat<T> {
    @Override
    public InputFormat<T> pinRelatedFiles(Pipeline pipeline, String glob) {
        return new SmallSplits<>(format.pinRelatedFiles(pipeline, glob), splitBytes);
    }

    @Override
    public Class<T> getRecordType() {
        return format.getRecordType();
    }

    @Override
    public boolean isSplittable() {
        return false;
    }

    @Override
    public void readRecords(FileSplit file, Emitter<T> output) throws IOException {
        for (long start = 0; start < file.getEndOffset(); start += splitBytes) {
            format.readRecords(
                    new Range(file, start, Math.min(start + splitBytes, file.getEndOffset())),
                    output);
        }
    }

    /** {@link #openContent} suits only an uncompressed file. */
    private record Range(FileSplit file, long start, long end) implements FileSplit {
        @Override
        public String getFileName() {
            return file.getFileName();
        }

        @Override
        public String getFileUri() {
            return file.getFileUri();
        }

        @Override
        public boolean isFirst() {
            return start == 0;
        }

        @Override
        public boolean isWholeFile() {
            return isFirst() && end == file.getEndOffset();
        }

        @Override
        public FileSplit getWholeFile() {
            return file;
        }

        @Override
        public long getStartOffset() {
            return start;
        }

        @Override
        public long getEndOffset() {
            return end;
        }

        @Override
        public InputStream openPinnedRange(PinnedObject object, long offset, long byteCount)
                throws IOException {
            return file.openPinnedRange(object, offset, byteCount);
        }

        @Override
        public SplitInputStream openContent() throws IOException {
            SplitInputStream content = file.openContent();
            content.skipNBytes(start);
            return new SplitInputStream() {
                @Override
                public long getSplitLength() {
                    return isWholeFile() ? Long.MAX_VALUE : end - start;
                }

                @Override
                public String describeOffset(long offset) {
                    return content.describeOffset(start + offset);
                }

                @Override
                public int read(byte[] target, int offset, int length) throws IOException {
                    return content.read(target, offset, length);
                }

                @Override
                public void close() throws IOException {
                    content.close();
                }
            };
        }
    }
}
