package com.example;

import io.spotline.api.Descending;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.StringTokenizer;

/**
 * Counts the words of the files that match the argument {@code input}, most frequent word first.
 *
 * <p>A lost partition is computed again, so each function's result must depend only on its
 * arguments: use no clock, unseeded random numbers or shared mutable state.
 */
public final class MyJob implements Job {
    record WordTotal(String word, long count) {}

    record Rank(@Descending long count, String word) {}

    @Override
    public void define(Pipeline pipeline) {
        pipeline.readText(pipeline.getArgument("input"))
                .flatMap(String.class, MyJob::splitWords)
                .keyBy(String.class, word -> word)
                .countByKey(WordTotal.class, WordTotal::new)
                .sortBy(Rank.class, total -> new Rank(total.count(), total.word()))
                .writeTsv("counts");
    }

    private static void splitWords(String line, Emitter<String> output) {
        StringTokenizer words = new StringTokenizer(line);
        while (words.hasMoreTokens()) {
            output.emit(words.nextToken());
        }
    }
}
