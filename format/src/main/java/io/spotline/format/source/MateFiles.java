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
}
