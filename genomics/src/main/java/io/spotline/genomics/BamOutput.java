package io.spotline.genomics;

import io.spotline.api.FileEncoder;
import io.spotline.api.PinnedObject;
import java.util.List;
import java.util.function.Function;

/**
 * BAM files, sorted by coordinate as {@code samtools sort} does it, each with its {@code .bai}
 * index; or with a {@code .csi} index if a contig has over 2^29 bases. The header must define the
 * contigs and the read groups of the records.
 */
public final class BamOutput extends IndexedOutput<SamRecord, SamHeader> {

    /** Takes each file's header from {@link io.spotline.api.FileSink#withHeaders} alone. */
    public BamOutput() {
        super(null);
    }

    public BamOutput(SamHeader header) {
        this(_ -> header);
    }

    /**
     * {@code getHeader} receives a file's key. The key's other headers are merged into the result.
     */
    public BamOutput(Function<String, SamHeader> getHeader) {
        super(getHeader);
    }

    @Override
    public String getExtension() {
        return ".bam";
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
        return new BamEncoder(header, "BAM");
    }
}
