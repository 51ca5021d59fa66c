package io.spotline.genomics;

import io.spotline.api.FileEncoder;
import io.spotline.api.OutputOptions;
import io.spotline.api.PinnedObject;
import java.util.List;
import java.util.function.Function;

/**
 * CRAM 3.0 files, in the order of {@link BamOutput}, each with its {@code .crai} index. The header
 * must define the contigs and the read groups of the records, and gets the reference's checksums.
 */
public final class CramOutput extends IndexedOutput<SamRecord, SamHeader> {
    private final ReferenceGenome reference;

    /** Takes each file's header from {@link io.spotline.api.FileSink#withHeaders} alone. */
    public CramOutput(ReferenceGenome reference) {
        super(null);
        this.reference = reference;
    }

    public CramOutput(ReferenceGenome reference, SamHeader header) {
        this(reference, _ -> header);
    }

    /**
     * {@code getHeader} receives a file's key. The key's other headers are merged into the result.
     */
    public CramOutput(ReferenceGenome reference, Function<String, SamHeader> getHeader) {
        super(getHeader);
        this.reference = reference;
    }

    @Override
    public String getExtension() {
        return ".cram";
    }

    @Override
    public OutputOptions.Compression getCompression() {
        return OutputOptions.Compression.NONE;
    }

    @Override
    SamHeader parseHeader(String text) {
        return SamHeader.parseHeader(text);
    }

    @Override
    SamHeader mergeHeaders(List<SamHeader> headers) {
        return SamHeader.mergeHeaders(headers);
    }

    @Override
    FileEncoder<SamRecord> createHeaderEncoder(SamHeader header, PinnedObject.Reader files) {
        return new CramEncoder(header, new FastaReader(reference, files));
    }
}
