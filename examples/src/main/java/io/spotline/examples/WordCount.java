package io.spotline.examples;

import io.spotline.api.Descending;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Counts the words of the text files that match the glob in the argument {@code input}. The output
 * {@code counts} has the columns word and count, most frequent word first.
 */
public final class WordCount implements Job {
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\p{N}]+");

    record WordTotal(String word, long count) {}

    record Rank(@Descending long count, String word) {}

    @Override
    public void define(Pipeline pipeline) {
        pipeline.readText(pipeline.getArgument("input"))
                .flatMap(String.class, WordCount::splitWords)
                .keyBy(String.class, word -> word)
                .countByKey(WordTotal.class, WordTotal::new)
                .sortBy(Rank.class, total -> new Rank(total.count(), total.word()))
                .writeTsv("counts");
    }

    private static void splitWords(String line, Emitter<String> output) {
        Matcher matcher = WORD.matcher(line.toLowerCase(Locale.ROOT));
        while (matcher.find()) {
            output.emit(matcher.group());
        }
    }
}
