package io.spotline.cli.demo;

import io.spotline.examples.nightly.GenerateReads;
import io.spotline.examples.nightly.NightlyDigests;
import io.spotline.examples.nightly.NightlyDigests.Digest;
import io.spotline.examples.nightly.NightlyDigests.InputId;
import io.spotline.examples.nightly.Scale;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The input of the demo: a directory of the user's, or one that is generated. */
sealed interface DemoInput {
    /** Returns the input's directory, which is relative if it is inside the cluster's. */
    Path getDirectory();

    double estimateUncompressedBytes() throws IOException;

    /** Makes the files available, and returns the expected digests; none if they are unknown. */
    Map<String, Digest> prepareFiles(Path clusterDirectory) throws IOException;

    record Generated(Scale scale, long seed) implements DemoInput {
        private static final double BYTES_PER_PAIR = 720;

        @Override
        public Path getDirectory() {
            return Path.of("input");
        }

        @Override
        public double estimateUncompressedBytes() {
            return scale.getPairCount() * BYTES_PER_PAIR;
        }

        @Override
        public Map<String, Digest> prepareFiles(Path clusterDirectory) throws IOException {
            System.err.printf("generating the %s input with seed %d%n", scale.getName(), seed);
            Path directory = clusterDirectory.resolve(getDirectory());
            GenerateReads.writeInputs(directory, scale.getPairCount(), seed, true);
            return NightlyDigests.getExpectedDigests(new InputId(scale, seed));
        }
    }

    record Existing(Path directory) implements DemoInput {
        private static final double GZIP_RATIO = 4.4;

        public Existing {
            if (!Files.isDirectory(directory.resolve("reads"))) {
                throw new IllegalArgumentException(
                        "--input=" + directory + " has no directory reads/; use GenerateReads");
            }
        }

        @Override
        public Path getDirectory() {
            return directory.toAbsolutePath();
        }

        @Override
        public double estimateUncompressedBytes() throws IOException {
            double byteCount = 0;
            for (Path file : LocalFiles.listChildren(directory.resolve("reads"))) {
                byteCount += Files.size(file) * (file.toString().endsWith(".gz") ? GZIP_RATIO : 1);
            }
            return byteCount;
        }

        @Override
        public Map<String, Digest> prepareFiles(Path clusterDirectory) throws IOException {
            return NightlyDigests.identifyInput(directory)
                    .map(NightlyDigests::getExpectedDigests)
                    .orElse(Map.of());
        }
    }
}
