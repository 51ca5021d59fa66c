package io.spotline.genomics;

import io.spotline.api.FileEncoder;
import io.spotline.api.PinnedObject;
import java.util.List;
import java.util.function.Function;

/**
 * BGZF-compressed VCF files, sorted by the header's contigs and by position, each with its {@code
 * .tbi} index; or with a {@code .csi} index for positions above 2^29. The header must define the
 * contigs and the samples of the records.
 */
public final class VcfOutput extends IndexedOutput<VcfRecord, VcfHeader> {

    /** Takes each file's header from {@link io.spotline.api.FileSink#withHeaders} alone. */
    public VcfOutput() {
        super(null);
    }

    public VcfOutput(VcfHeader header) {
        this(_ -> header);
    }

    /**
     * {@code getHeader} receives a file's key. The key's other headers are merged into the result.
     */
    public VcfOutput(Function<String, VcfHeader> getHeader) {
        super(getHeader);
    }

    @Override
    public String getExtension() {
        return ".vcf.gz";
    }

    @Override
    VcfHeader parseHeader(String text) {
        return VcfHeader.parseHeader(text);
    }

    @Override
    VcfHeader mergeHeaders(List<VcfHeader> headers) {
        return VcfHeader.mergeHeaders(headers);
    }

    @Override
    FileEncoder<VcfRecord> createHeaderEncoder(VcfHeader header, PinnedObject.Reader files) {
        return new VcfEncoder(header);
    }
}
