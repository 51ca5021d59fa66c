package io.spotline.execution.external;

import io.spotline.protocol.ProgramVersions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Digests what a command names on this machine: each word of its arguments that is a program on the
 * {@code PATH}, an absolute path or an environment variable, with its {@link ProgramDependencies}.
 */
public final class ProgramDigester {
    private static final Pattern OUTPUT_REDIRECTION =
            Pattern.compile(">\\s*('/[^']*'|\"/[^\"]*\"|/[^\\s|&;()<>`]*)");

    /**
     * An argument's syntax is unknown, so each of these readings counts: quoted, escaped, and as a
     * list.
     */
    private static final List<Pattern> WORD_PATTERNS =
            Stream.of(
                            "[^']+",
                            "[^\"]+",
                            "(?:\\\\.|[^\\s|&;()<>'\"`])++",
                            "[^\\s|&;()<>'\"`=,:]+",
                            "[^'\"=,:]+")
                    .map(Pattern::compile)
                    .toList();

    /** A secret can follow a list separator or a question mark. */
    private static final Pattern ABSOLUTE_PATH = Pattern.compile("/[^\\s|&;,:?'\"]{1,1000}");

    /**
     * Matches the syntax of shells, and that of os.environ["NAME"], getenv("NAME") and the like.
     */
    private static final Pattern VARIABLE_USE =
            Pattern.compile(
                    "(?:(?i:\\$?\\b(?:get|print)?env(?:iron)?(?:\\.get)?)[\\s(\\[{.'\"]{1,3}|\\$\\{?)([A-Za-z_]\\w*)");

    /** Excludes what a shell sets itself, and the locations of programs and temporary files. */
    private static final Pattern VARIABLE_WORD =
            Pattern.compile("\\$(?!(_|PWD|OLDPWD|SHLVL|PATH|TMPDIR)$)[A-Za-z_]\\w*");

    private static final Pattern ARITHMETIC =
            Pattern.compile("\\(\\(.*?\\)\\)|(?<=\\blet\\s)[^;\\n]*");

    /**
     * Captures the value in ${NAME:-value} by lookahead, because it can contain another default.
     */
    private static final Pattern DEFAULT_VALUE =
            Pattern.compile("\\$\\{[\\w@*]+:?[-=+](?=([^}]*))");

    /** Captures the directory before an absolute path's first wildcard, brace or substitution. */
    private static final Pattern EXPANDED_PATH =
            Pattern.compile("^(/[^*?\\[{$]*/)[^/\\s|&;<>:,*?\\[{$]*+[*?\\[{$]");

    /** Elsewhere, a tilde without a slash is usually an operator of awk, Perl or R. */
    private static final Pattern BARE_TILDE =
            Pattern.compile("(?<=\\b(?:cd|pushd) )~(?![\\w/])|(?<=\\w=)~(?=[;\\n]|$)");

    /** In awk's $5 ~/,/, a split at the list separator would yield the home directory. */
    private static final Pattern MATCH_OPERATOR = Pattern.compile("~(?=/[,=])");

    private ProgramDigester() {}

    /**
     * Returns what the scripts and binaries among the side files in {@code workingDirectory} name,
     * as further arguments for {@link #digestPrograms}.
     */
    public static List<String> listSideScriptWords(Path workingDirectory, List<String> arguments)
            throws IOException {
        return ProgramDependencies.listSideScriptWords(workingDirectory, arguments);
    }

    /**
     * Returns the digest of each variable, absolute path and program among {@code arguments}'
     * words.
     */
    public static Map<String, Long> digestPrograms(List<String> arguments) {
        Map<String, Long> digests =
                ExternalValues.digestValues(
                        arguments.stream()
                                .flatMap(ProgramDigester::splitWords)
                                .filter(word -> !word.isEmpty())
                                .distinct()
                                .toList());
        // An absolute path without a file counts, because the file can appear later.
        digests.entrySet()
                .removeIf(
                        entry ->
                                entry.getValue() == 0
                                        && !entry.getKey().equals(ProgramVersions.UNPROVEN_NAME)
                                        && !isUnderExistingDirectory(entry.getKey()));
        return digests;
    }

    /** Any other word that starts with a slash can be a secret, which must not be stored. */
    private static boolean isUnderExistingDirectory(String word) {
        int slashIndex = word.indexOf('/', 2);
        return ABSOLUTE_PATH.matcher(word).matches()
                && slashIndex > 0
                && new File(word.substring(0, slashIndex)).isDirectory();
    }

    static boolean isVariable(String word) {
        return VARIABLE_WORD.matcher(word).matches();
    }

    /** Returns each variable as {@code $NAME}. */
    static Stream<String> splitWords(String argument) {
        String text = OUTPUT_REDIRECTION.matcher(argument).replaceAll(" ");
        text = MATCH_OPERATOR.matcher(text).replaceAll(" ");
        text = BARE_TILDE.matcher(text).replaceAll("~/");
        Stream<String> texts =
                Stream.concat(
                        Stream.of(text),
                        DEFAULT_VALUE.matcher(text).results().map(match -> match.group(1)));
        // In arithmetic, a variable needs no dollar sign.
        String withDollarSigns =
                ARITHMETIC
                        .matcher(argument)
                        .replaceAll(
                                match ->
                                        Matcher.quoteReplacement(
                                                match.group().replaceAll("\\w+", " \\$$0 ")));
        return Stream.concat(
                        Stream.concat(
                                Stream.of(argument),
                                VARIABLE_USE
                                        .matcher(withDollarSigns)
                                        .results()
                                        .map(match -> "$" + match.group(1))),
                        texts.flatMap(ProgramDigester::matchWords))
                // An option can precede a path without a separator, as in -f/path.
                .flatMap(
                        word ->
                                Stream.of(
                                        word,
                                        word.replace("\\", "").replaceFirst("^[-@][^/]*/", "/")))
                .map(
                        word ->
                                word.startsWith("~/")
                                        ? System.getenv("HOME") + word.substring(1)
                                        : word)
                .flatMap(
                        word ->
                                Stream.concat(
                                        Stream.of(word),
                                        EXPANDED_PATH
                                                .matcher(word)
                                                .results()
                                                .map(match -> match.group(1))));
    }

    private static Stream<String> matchWords(String text) {
        return WORD_PATTERNS.stream()
                .flatMap(pattern -> pattern.matcher(text).results())
                .map(MatchResult::group);
    }
}
