package io.spotline.genomics;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One data line of a VCF file. A column that is {@code .} is null or an empty list.
 *
 * @param position one-based
 * @param samples the sample columns in header order, each as the file has it
 */
public record VcfRecord(
        String contig,
        long position,
        @Nullable String id,
        String reference,
        List<String> alternates,
        @Nullable Double quality,
        @Nullable String filter,
        @Nullable String info,
        @Nullable String format,
        List<String> samples) {}
