package io.spotline.format.source;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import java.util.ArrayList;
import java.util.List;

/** Assigns the files of a source's {@code mate_glob} to those of its {@code glob}. */
public final class MateFiles {
    private MateFiles() {}

    /**
     * Returns {@code objects}, each with the element of {@code mates} at its index. Neither counts
     * its index and checksum files.
     *
     * @throws IllegalArgumentException if their numbers differ, or a file is its own mate
     */
    public static List<InputSplit> assignMates(
            Source source, List<InputSplit> objects, List<InputSplit> mates) {
        List<InputSplit> firstFiles = removeIndexFiles(objects);
        List<InputSplit> secondFiles = removeIndexFiles(mates);
        if (firstFiles.size() != secondFiles.size()) {
            throw new IllegalArgumentException(
                    "glob=%s matches %d files, but mateGlob=%s matches %d; each file needs one mate"
                            .formatted(
                                    source.getGlob(),
                                    firstFiles.size(),
                                    source.getMateGlob(),
                                    secondFiles.size()));
        }
        List<InputSplit> pairs = new ArrayList<>();
        for (InputSplit first : firstFiles) {
            InputSplit second = secondFiles.get(pairs.size());
            if (first.getUri().equals(second.getUri())) {
                throw new IllegalArgumentException(
                        "glob=%s and mateGlob=%s both match %s, which cannot be its own mate"
                                .formatted(source.getGlob(), source.getMateGlob(), first.getUri()));
            }
            pairs.add(first.toBuilder().setMate(ObjectSplit.extendToWholeObject(second)).build());
        }
        return pairs;
    }

    private static List<InputSplit> removeIndexFiles(List<InputSplit> objects) {
        return SplitPlanner.markIndexFiles(objects).stream()
                .filter(object -> !object.getIndexFile())
                .toList();
    }

    /** Returns {@code split} as a plan lists it: followed by the same fraction of its mate. */
    static List<InputSplit> listSplits(InputSplit split) {
        if (!split.hasMate()) {
            return List.of(split);
        }
        InputSplit.Builder mate = split.getMate().toBuilder().setIsMate(true);
        if (split.getRangeBytes() > 0) {
            double ratio = (double) mate.getObjectLength() / split.getObjectLength();
            mate.setRangeBytes(split.getRangeBytes())
                    .setStartOffset((long) Math.ceil(ratio * split.getStartOffset()))
                    .setEndOffset(Math.round(ratio * split.getEndOffset()));
        }
        return List.of(split.toBuilder().clearMate().build(), mate.build());
    }
}
