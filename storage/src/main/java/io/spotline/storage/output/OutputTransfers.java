package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ParallelTransfers;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Transfers the files of one output. */
final class OutputTransfers {
    private OutputTransfers() {}

    /** Transfers each index after its file, because tools warn about one that is older. */
    static void transferFiles(
            List<OutputManifest.Entry> files,
            ParallelTransfers.Transfer<OutputManifest.Entry> transfer)
            throws IOException {
        Predicate<OutputManifest.Entry> isIndex = createIndexTest(files);
        ParallelTransfers.transferAll(files.stream().filter(isIndex.negate()).toList(), transfer);
        ParallelTransfers.transferAll(files.stream().filter(isIndex).toList(), transfer);
    }

    /** Returns each of {@code files} that is no index, followed by its indexes. */
    static Collection<List<OutputManifest.Entry>> groupWithIndexes(
            List<OutputManifest.Entry> files) {
        Predicate<OutputManifest.Entry> isIndex = createIndexTest(files);
        return files.stream()
                .sorted(Comparator.comparing(isIndex::test))
                .collect(
                        Collectors.groupingBy(
                                file -> isIndex.test(file) ? getStem(file) : file.path()))
                .values();
    }

    private static Predicate<OutputManifest.Entry> createIndexTest(
            List<OutputManifest.Entry> files) {
        Set<String> paths =
                files.stream().map(OutputManifest.Entry::path).collect(Collectors.toSet());
        return file -> paths.contains(getStem(file));
    }

    private static String getStem(OutputManifest.Entry file) {
        return file.path().substring(0, Math.max(0, file.path().lastIndexOf('.')));
    }
}
