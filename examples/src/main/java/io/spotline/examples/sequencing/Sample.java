package io.spotline.examples.sequencing;

import io.spotline.api.Pipeline;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A sample and its rows of the sample sheet. */
record Sample(String name, List<Lane> lanes) {
    /** One row of the sample sheet. Its files are relative to the sheet, or absolute. */
    record Lane(String sample, String fastq1, String fastq2) {
        Lane {
            // The name becomes a part of bwa's read group, in which a backslash is an escape.
            if (sample == null
                    || !sample.matches("[\\w.+-]+")
                    || fastq1 == null
                    || fastq2 == null) {
                throw new IllegalArgumentException(
                        "each row needs fastq_1, fastq_2, and a sample of letters, digits and _.+-");
            }
        }
    }

    /** Returns the samples in the order of their first rows. */
    static List<Sample> loadSamples(Pipeline pipeline) {
        String sheet = pipeline.getArgument("sheet");
        List<Lane> lanes =
                pipeline.loadCsv(sheet, Lane.class, ',').stream()
                        .map(
                                row ->
                                        new Lane(
                                                row.sample(),
                                                resolveFile(sheet, row.fastq1()),
                                                resolveFile(sheet, row.fastq2())))
                        .toList();
        if (lanes.isEmpty()) {
            throw new IllegalArgumentException("sheet=" + sheet + " has no rows");
        }
        Set<String> files = new HashSet<>();
        for (Lane lane : lanes) {
            if (!files.add(lane.fastq1()) || !files.add(lane.fastq2())) {
                throw new IllegalArgumentException("sheet=" + sheet + " repeats a file in " + lane);
            }
        }
        return lanes.stream()
                .collect(
                        Collectors.groupingBy(
                                Lane::sample, LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(entry -> new Sample(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static String resolveFile(String sheet, String file) {
        return file.startsWith("/") || file.contains("://")
                ? file
                : sheet.substring(0, sheet.lastIndexOf('/') + 1) + file;
    }
}
