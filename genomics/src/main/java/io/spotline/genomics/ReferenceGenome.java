package io.spotline.genomics;

import io.spotline.api.PinnedObject;
import io.spotline.api.Pipeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The FASTA file against which CRAM files are compressed. Tasks read only the parts that they need.
 * No sequence is ever downloaded or taken from a path in a header.
 */
public final class ReferenceGenome {
    final PinnedObject fasta;
    final PinnedObject index;
    // The offsets of the blocks, if the FASTA file is compressed.
    final @Nullable PinnedObject blockIndex;

    private ReferenceGenome(
            PinnedObject fasta, PinnedObject index, @Nullable PinnedObject blockIndex) {
        this.fasta = fasta;
        this.index = index;
        this.blockIndex = blockIndex;
    }

    /**
     * Pins a FASTA file of any size, plain or BGZF, and what {@code samtools faidx} writes beside
     * it.
     */
    public static ReferenceGenome pinFasta(Pipeline pipeline, String path) {
        List<PinnedObject> files = pipeline.pinFiles(path);
        if (files.size() != 1) {
            throw new IllegalArgumentException(
                    "The reference must be one file, but path=%s matches %d"
                            .formatted(path, files.size()));
        }
        PinnedObject fasta = files.getFirst();
        return new ReferenceGenome(
                fasta,
                pinIndex(pipeline, path, fasta, ".fai"),
                fasta.uri().matches(".*\\.(gz|bgzf?)")
                        ? pinIndex(pipeline, path, fasta, ".gzi")
                        : null);
    }

    private static PinnedObject pinIndex(
            Pipeline pipeline, String path, PinnedObject fasta, String extension) {
        String uri = fasta.uri() + extension;
        return pipeline.pinFiles(path + extension).stream()
                .filter(file -> file.uri().equals(uri))
                .findFirst()
                .orElseThrow(
                        () ->
                                new IllegalArgumentException(
                                        "The index %s does not exist; create it with samtools faidx"
                                                .formatted(uri)));
    }
}
