package io.spotline.cli.sql;

import com.google.common.io.ByteSource;
import io.spotline.cli.client.ApiClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;

/** One file of a SELECT's result, which the leader relays in ranges. */
final class ResultFile extends ByteSource {
    private final ApiClient client;
    private final String jobId;
    private final int fileIndex;
    private final long length;

    ResultFile(ApiClient client, String jobId, int fileIndex, long length) {
        this.client = client;
        this.jobId = jobId;
        this.fileIndex = fileIndex;
        this.length = length;
    }

    @Override
    public InputStream openStream() {
        return new InputStream() {
            private InputStream range = InputStream.nullInputStream();
            private long rangeEndOffset;

            @Override
            public int read() throws IOException {
                return getRange().read();
            }

            @Override
            public int read(byte[] buffer, int offset, int maxCount) throws IOException {
                return getRange().read(buffer, offset, maxCount);
            }

            private InputStream getRange() throws IOException {
                if (range.available() == 0 && rangeEndOffset < length) {
                    try {
                        range =
                                new ByteArrayInputStream(
                                        client.readResult(jobId, fileIndex, rangeEndOffset));
                    } catch (InterruptedException _) {
                        Thread.currentThread().interrupt();
                        throw new InterruptedIOException("interrupted while reading the result");
                    }
                    rangeEndOffset += range.available();
                }
                return range;
            }
        };
    }
}
