package io.spotline.format.source;

import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.PinnedObject;
import io.spotline.api.SplitInputStream;
import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.HeaderDefinition;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A byte range of a stored object, as formats see it. */
record ObjectSplit(
        InputSplit split,
        @Nullable InputSplit firstObject,
        TrackingOpener opener,
        long memoryBudgetBytes,
        @Nullable BiConsumer<byte[], MalformedRecordException> rejectHandler,
        List<InputSplit> laterObjects,
        Consumer<HeaderDefinition> definitionHandler)
        implements FileSplit {
    ObjectSplit(
            InputSplit split,
            @Nullable InputSplit firstObject,
            TrackingOpener opener,
            long memoryBudgetBytes) {
        this(split, firstObject, opener, memoryBudgetBytes, null, List.of(), _ -> {});
    }

    /** Returns another range of the same object, whose bad records fail the task. */
    private ObjectSplit withRange(InputSplit range) {
        // The header of a sequentially split file is read without buffering the whole file.
        long budgetBytes = split.hasContentRange() ? 0 : memoryBudgetBytes;
        return new ObjectSplit(
                range, firstObject, opener, budgetBytes, null, List.of(), definitionHandler);
    }

    @Override
    public boolean allowsBadRecords() {
        return rejectHandler != null;
    }

    @Override
    public void rejectRecord(byte[] record, MalformedRecordException cause) {
        if (rejectHandler == null) {
            throw cause;
        }
        rejectHandler.accept(record, cause);
    }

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
    public OptionalLong countPrecedingRecords() {
        return split.getContentRange().hasRecordIndex()
                ? OptionalLong.of(split.getContentRange().getRecordIndex())
                : FileSplit.super.countPrecedingRecords();
    }

    @Override
    public OptionalLong countPrecedingLineFeeds() {
        return split.hasContentRange()
                ? OptionalLong.of(split.getContentRange().getStart().getLineFeedCount())
                : FileSplit.super.countPrecedingLineFeeds();
    }

    @Override
    public String getFileUri() {
        return InputSplits.getLogicalUri(split);
    }

    @Override
    public FileSplit getWholeFile() {
        return withRange(extendToWholeObject(split));
    }

    @Override
    public Optional<FileSplit> findFirstFile() {
        if (firstObject == null || firstObject.getUri().equals(split.getUri())) {
            return Optional.empty();
        }
        // Without a memory budget, reading the header of a gzip file does not inflate all of it.
        return Optional.of(new ObjectSplit(firstObject, null, opener, /* memoryBudgetBytes= */ 0));
    }

    @Override
    public List<FileSplit> listLaterFiles() {
        if (!isFirst() || firstObject == null || findFirstFile().isPresent()) {
            return List.of();
        }
        return laterObjects.stream()
                .<FileSplit>map(
                        object ->
                                new ObjectSplit(
                                        extendToWholeObject(object),
                                        null,
                                        opener,
                                        /* memoryBudgetBytes= */ 0,
                                        null,
                                        List.of(),
                                        definitionHandler))
                .toList();
    }

    @Override
    public void reportDefinition(String name, String value, boolean isInLaterHeader) {
        definitionHandler.accept(
                HeaderDefinition.newBuilder()
                        .setName(name)
                        .setValue(value)
                        .setFileUri(getFileUri())
                        .setIsInLaterHeader(isInLaterHeader)
                        .build());
    }

    @Override
    public PinnedObject getStoredFile() {
        return new PinnedObject(
                getFileUri(), split.getObjectLength(), split.getUri(), split.getEtag());
    }

    @Override
    public long getStartOffset() {
        return split.getStartOffset();
    }

    @Override
    public long getEndOffset() {
        return split.getEndOffset();
    }

    @Override
    public InputStream openPinnedRange(PinnedObject file, long offset, long byteCount)
            throws IOException {
        // The task of a source file's first split verifies that file.
        return file.storedUri().equals(split.getUri())
                ? PinnedObjects.openUnverifiedRange(opener, file, offset, byteCount)
                : PinnedObjects.openRange(opener, file, offset, byteCount);
    }

    /** Returns the split between two stored offsets of the same object. */
    ObjectSplit getRange(long startOffset, long endOffset) {
        return withRange(
                split.toBuilder().setStartOffset(startOffset).setEndOffset(endOffset).build());
    }

    static InputSplit extendToWholeObject(InputSplit split) {
        return split.toBuilder()
                .setStartOffset(0)
                .setEndOffset(split.getObjectLength())
                .clearRangeBytes()
                .clearSequentialCodec()
                .clearContentRange()
                .build();
    }

    @Override
    public SplitInputStream openContent() throws IOException {
        if (split.hasContentRange()) {
            return SequentialSplits.openContent(split, opener);
        }
        StoredInput stored = new StoredInput(split, opener, split.getStartOffset());
        try {
            if (isWholeFile()) {
                return openWholeFile(stored);
            }
            return split.getBgzf() ? openBgzfPart(stored) : openPlain(stored);
        } catch (IOException | RuntimeException exception) {
            stored.close();
            throw exception;
        }
    }

    private SplitInputStream openWholeFile(StoredInput stored) throws IOException {
        long length = split.getObjectLength();
        if (length < Integer.BYTES && Compression.hasCompressedSuffix(split.getUri())) {
            throw new MalformedRecordException(
                    "the file is truncated: " + length + " bytes cannot be compressed data");
        }
        byte[] prefix = stored.peekBytes(Compression.SIGNATURE_BYTES);
        return switch (Compression.identifyCompression(prefix)) {
            case NONE -> openPlain(stored);
            case GZIP -> new GzipContent(stored, length, memoryBudgetBytes);
            case BGZF -> new GzipContent(stored, length, /* memoryBudgetBytes= */ 0);
            case ZSTD ->
                    new DecodedContent(
                            new ZstdDecoder(stored, DecoderState.getDefaultInstance()),
                            0,
                            Long.MAX_VALUE);
        };
    }

    private SplitInputStream openPlain(StoredInput stored) {
        return new PlainContent(
                stored, split.getStartOffset(), split.getEndOffset() - split.getStartOffset());
    }

    /**
     * A BGZF split extends from the first header at or after its start offset to the first one at
     * or after its end offset. The reader verifies that the latter is a block boundary, which by
     * induction proves the same of every split's start.
     */
    private SplitInputStream openBgzfPart(StoredInput stored) throws IOException {
        if (!stored.skipToBgzfHeader(split.getEndOffset())) {
            stored.close();
            return new PlainContent(InputStream.nullInputStream(), split.getStartOffset(), 0);
        }
        long endOffset = split.getObjectLength();
        try (StoredInput following = new StoredInput(split, opener, split.getEndOffset())) {
            if (following.skipToBgzfHeader(endOffset)) {
                endOffset = following.getOffset();
            }
        }
        return new GzipContent(stored, endOffset, /* memoryBudgetBytes= */ 0);
    }
}
