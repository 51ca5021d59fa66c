package io.spotline.execution.source;

import io.spotline.api.FileSplit;
import io.spotline.api.SplitInputStream;
import io.spotline.execution.TaskEnvironment;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/** A byte range of a stored object, as formats see it. */
record ObjectSplit(InputSplit split, TaskEnvironment environment) implements FileSplit {
    @Override
    public String getFileName() {
        return SourceReader.getFileName(split);
    }

    @Override
    public boolean isFirst() {
        return split.getStartOffset() == 0;
    }

    @Override
    public boolean isWholeFile() {
        return isFirst() && split.getEndOffset() == split.getObjectLength();
    }

    @Override
    public FileSplit getWholeFile() {
        return new ObjectSplit(
                split.toBuilder().setStartOffset(0).setEndOffset(split.getObjectLength()).build(),
                environment);
    }

    @Override
    public SplitInputStream openContent() throws IOException {
        if (split.getBgzf()) {
            throw new UnsupportedOperationException("BGZF splits: " + split.getUri());
        }
        InputStream stored = environment.openSource(split, split.getStartOffset());
        if (isWholeFile() && split.getUri().endsWith(".gz")) {
            return new PlainContent(new GZIPInputStream(stored, 1 << 16), 0, Long.MAX_VALUE);
        }
        return new PlainContent(
                stored, split.getStartOffset(), split.getEndOffset() - split.getStartOffset());
    }
}
