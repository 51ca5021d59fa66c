package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ParallelTransfers;
import java.io.IOException;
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
        Set<String> paths =
                files.stream().map(OutputManifest.Entry::path).collect(Collectors.toSet());
        Predicate<OutputManifest.Entry> isIndex =
                file ->
                        paths.contains(
                                file.path()
                                        .substring(0, Math.max(0, file.path().lastIndexOf('.'))));
        ParallelTransfers.transferAll(files.stream().filter(isIndex.negate()).toList(), transfer);
        ParallelTransfers.transferAll(files.stream().filter(isIndex).toList(), transfer);
    }
}
