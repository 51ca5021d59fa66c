package io.spotline.sql.runtime;

import io.spotline.api.Dataset;
import io.spotline.api.InputFormat;
import io.spotline.api.Pipeline;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BedFormat;
import io.spotline.genomics.BedRecord;
import io.spotline.genomics.CramFormat;
import io.spotline.genomics.FastqFormat;
import io.spotline.genomics.FastqRecord;
import io.spotline.genomics.FeatureRecord;
import io.spotline.genomics.Gff3Format;
import io.spotline.genomics.GtfFormat;
import io.spotline.genomics.ReferenceGenome;
import io.spotline.genomics.Regions;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.SamRecord;
import io.spotline.genomics.VcfFormat;
import io.spotline.genomics.VcfRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The sources of the sequencing tables. Only formats with an index get {@code regions}. */
public final class SequencingFiles {
    public record Alignment(String fileName, SamRecord record) {}

    public record Read(String fileName, FastqRecord record) {}

    public record Region(String fileName, BedRecord record) {}

    public record Feature(String fileName, FeatureRecord record) {}

    public record Variant(String fileName, List<String> sampleNames, VcfRecord record) {}

    private static final int VCF_FIXED_COLUMN_COUNT = 9;

    private SequencingFiles() {}

    /** Returns the positions from {@code first} to {@code last}; null for an empty contig. */
    public static @Nullable Regions createRegions(String contig, long first, long last) {
        long end = Math.max(1, Integers.addSaturating(last, 1));
        return contig.isEmpty()
                ? null
                : Regions.collectIntervals(
                        List.of(
                                new BedRecord(
                                        contig, Math.max(0, first), end, null, null, null, null)));
    }

    public static Dataset<Alignment> readBam(
            Pipeline pipeline, String glob, @Nullable Regions regions) {
        BamFormat format = new BamFormat();
        return readFiles(
                pipeline,
                glob,
                regions == null ? format : format.selectRegions(regions),
                Alignment.class,
                Alignment::new);
    }

    public static Dataset<Alignment> readCram(
            Pipeline pipeline, String glob, @Nullable Regions regions, String reference) {
        CramFormat format =
                reference.isEmpty()
                        ? new CramFormat()
                        : new CramFormat(ReferenceGenome.pinFasta(pipeline, reference));
        return readFiles(
                pipeline,
                glob,
                regions == null ? format : format.selectRegions(regions),
                Alignment.class,
                Alignment::new);
    }

    public static Dataset<Alignment> readSam(
            Pipeline pipeline, String glob, @Nullable Regions regions) {
        return readFiles(pipeline, glob, new SamFormat(), Alignment.class, Alignment::new);
    }

    public static Dataset<Read> readFastq(
            Pipeline pipeline, String glob, @Nullable Regions regions) {
        return readFiles(pipeline, glob, new FastqFormat(), Read.class, Read::new);
    }

    public static Dataset<Region> readBed(
            Pipeline pipeline, String glob, @Nullable Regions regions) {
        return readFiles(pipeline, glob, new BedFormat(), Region.class, Region::new);
    }

    public static Dataset<Feature> readGtf(
            Pipeline pipeline, String glob, @Nullable Regions regions) {
        return readFiles(pipeline, glob, new GtfFormat(), Feature.class, Feature::new);
    }

    public static Dataset<Feature> readGff(
            Pipeline pipeline, String glob, @Nullable Regions regions) {
        return readFiles(pipeline, glob, new Gff3Format(), Feature.class, Feature::new);
    }

    public static Dataset<Variant> readVcf(
            Pipeline pipeline, String glob, @Nullable Regions regions) {
        VcfFormat format = new VcfFormat().allowDifferentSamples();
        Map<String, List<String>> headers = pipeline.loadHeaders(glob, format);
        return pipeline.readWithUri(
                glob,
                regions == null ? format : format.selectRegions(regions),
                Variant.class,
                uri -> {
                    List<String> header = headers.get(uri);
                    List<String> sampleNames = header == null ? null : getSampleNames(header);
                    return (record, output) ->
                            output.emit(
                                    new Variant(
                                            uri,
                                            Objects.requireNonNull(
                                                    sampleNames,
                                                    "the file appeared during the submission"),
                                            record));
                });
    }

    private static List<String> getSampleNames(List<String> header) {
        return Strings.splitText(header.getLast(), "\t").stream()
                .skip(VCF_FIXED_COLUMN_COUNT)
                .toList();
    }

    private static <T, R> Dataset<R> readFiles(
            Pipeline pipeline,
            String glob,
            InputFormat<T> format,
            Class<R> type,
            BiFunction<String, T, R> addFileName) {
        return pipeline.readWithUri(
                glob,
                format,
                type,
                uri -> (record, output) -> output.emit(addFileName.apply(uri, record)));
    }
}
