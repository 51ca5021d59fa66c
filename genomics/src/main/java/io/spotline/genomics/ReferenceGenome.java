package io.spotline.genomics;

import io.spotline.api.PinnedObject;
import io.spotline.api.Pipeline;
import java.util.List;

/**
 * The FASTA file against which CRAM files are compressed. Tasks read only the parts that they need.
 * No sequence is ever downloaded or taken from a path in a header.
 */
public final class ReferenceGenome {
    final PinnedObject fasta;
    final PinnedObject index;

    ReferenceGenome(PinnedObject fasta, PinnedObject index) {
        this.fasta = fasta;
        this.index = index;
    }

    /** Pins an uncompressed FASTA file of any size, and the {@code .fai} file beside it. */
    public static ReferenceGenome pinFasta(Pipeline pipeline, String path) {
        List<PinnedObject> files = pipeline.pinFiles(path);
        if (files.size() != 1) {
            throw new IllegalArgumentException(
                    "The reference must be one file, but path=%s matches %d"
                            .formatted(path, files.size()));
        }
        String uri = files.getFirst().uri();
        if (uri.matches(".*\\.(b?gz|zst)")) {
            throw new IllegalArgumentException(
                    "The reference "
                            + uri
                            + " is compressed; decompress it, and run samtools faidx");
        }
        return new ReferenceGenome(
                files.getFirst(),
                pipeline.pinFiles(path + ".fai").stream()
                        .filter(file -> file.uri().equals(uri + ".fai"))
                        .findFirst()
                        .orElseThrow(
                                () ->
                                        new IllegalArgumentException(
                                                "The index %s.fai does not exist; create it with samtools faidx"
                                                        .formatted(uri))));
    }
}
