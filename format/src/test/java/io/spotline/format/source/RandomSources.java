package io.spotline.format.source;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** A source with random files: plain, gzip, BGZF and index files, with or without mates. */
record RandomSources(Source source, List<InputSplit> objects) {
    private static final List<String> SUFFIXES = List.of(".txt", ".gz", ".bam", ".bam.bai");

    static RandomSources createSource(long seed) {
        Random random = new Random(seed);
        boolean isPaired = random.nextInt(3) == 0;
        int fileCount = random.nextBoolean() ? 1 : 1 + random.nextInt(12);
        List<InputSplit> objects = createObjects(random, "s3://bucket/first", fileCount);
        Source.Builder source =
                Source.newBuilder()
                        .setGlob(fileCount == 1 ? objects.getFirst().getUri() : "s3://bucket/*")
                        .setIsInBranch(random.nextBoolean())
                        .setSplittable(!isPaired && random.nextBoolean())
                        .setHasRecordScanner(random.nextInt(4) > 0);
        if (!isPaired) {
            return new RandomSources(source.build(), objects);
        }
        List<InputSplit> mates = createObjects(random, "s3://bucket/second", fileCount);
        source.setMateGlob(mates.getFirst().getUri());
        List<InputSplit> pairs = new ArrayList<>();
        for (InputSplit object : objects) {
            InputSplit mate = ObjectSplit.extendToWholeObject(mates.get(pairs.size()));
            pairs.add(object.toBuilder().setMate(mate).build());
        }
        return new RandomSources(source.build(), pairs);
    }

    static byte[] readPrefix(InputSplit object, int byteCount) {
        if (object.getUri().endsWith(".gz")) {
            return HexFormat.of().parseHex("1f8b0800000000000003000000000000");
        }
        return object.getUri().endsWith(".bam")
                ? HexFormat.of().parseHex("1f8b08040000000000ff060042430200")
                : new byte[byteCount];
    }

    private static List<InputSplit> createObjects(Random random, String prefix, int fileCount) {
        List<InputSplit> objects = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            objects.add(
                    InputSplit.newBuilder()
                            .setUri(
                                    prefix
                                            + index / 2
                                            + SUFFIXES.get(random.nextInt(SUFFIXES.size())))
                            .setEtag("etag" + index)
                            .setObjectLength(random.nextLong(1L << random.nextInt(38)))
                            .build());
        }
        return objects;
    }
}
