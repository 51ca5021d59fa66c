package io.spotline.execution.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The possible names in a text of any language: an argument, a variable's value or a file. */
final class ScriptText {
    enum Kind {
        /** An argument, a value, or a file with a shebang or the extension of a script. */
        SCRIPT,
        /** Another small text file, which a program can source or interpret. */
        POSSIBLE_SCRIPT,
        /** A table or a large text, in which only the paths of existing files count. */
        DATA,
        ELF
    }

    static final Pattern IDENTIFIER = Pattern.compile("\\b[A-Za-z_]\\w*+");
    static final Pattern SCRIPT_NAME =
            Pattern.compile(".*\\.(sh|bash|py|pl|pm|[rR]|rb|[cm]?js|awk|lua)");

    private static final String ELF_MAGIC = "\177ELF";
    private static final int MAX_SCRIPT_BYTES = 16 << 20;
    private static final int MAX_POSSIBLE_SCRIPT_BYTES = 64 << 10;
    private static final int MAX_DATA_BYTES = 1 << 20;
    private static final Pattern TABLE_NAME = Pattern.compile(".*\\.[ct]sv");

    /** The paths in the headers of these formats describe how the file was made. */
    private static final Pattern GENOMIC_FILE_NAME =
            Pattern.compile(".*\\.(vcf|sam|bed|f(ast)?[aq]|fai|dict|amb|ann|g[tf]f3?)");

    private static final Pattern WORD = Pattern.compile("(?U)\\.?\\w[\\w.+-]*+");
    private static final Pattern DOLLAR_VARIABLE = Pattern.compile("\\$\\{?([A-Za-z_]\\w*+)");

    /** Elsewhere, a tilde is an operator of awk, Perl or R. */
    private static final Pattern HOME_DIRECTORY =
            Pattern.compile(
                    "~(?=/[\\w.*$])|(?<=\\b(?:cd|pushd) )~/?(?![\\w/])|(?<=\\w=)~/?(?=[;\\n]|$)"
                            + "|\\$HOME\\b|\\$\\{HOME}");

    private static final Pattern DIRECTORY_VARIABLE =
            Pattern.compile("\\$\\{(\\w++)}\"?(?=/)|\\$(\\w++)\"?(?=/)");

    final Kind kind;

    /** The text without comments and written paths, and with the directories of variables. */
    final String code;

    /** Each can be the name of a file. */
    final Set<String> words = new LinkedHashSet<>();

    /** The words that are not adjacent to a slash. Each can be a program on the PATH. */
    final Set<String> programWords = new LinkedHashSet<>();

    /** The words that follow a slash, a quote or a closing brace, or precede a slash. */
    final Set<String> pathWords = new LinkedHashSet<>();

    /** Each can be a variable or a module. Includes {@link #dollarVariables}, which come first. */
    final Set<String> identifiers = new LinkedHashSet<>();

    final Set<String> dollarVariables = new LinkedHashSet<>();

    /** The variables whose values count, but are not scanned by themselves. */
    final Set<String> substitutedVariables = new LinkedHashSet<>();

    ScriptText(String text, Kind kind, Map<String, String> environment) {
        this.kind = kind;
        if (!canBeCode()) {
            code = text;
            return;
        }
        String uncommented = IgnoredText.removeComments(text);
        code =
                substituteDirectories(
                                IgnoredText.removeWrittenPaths(uncommented, environment),
                                environment)
                        .replace("\\ ", " ")
                        .replace("\\/", "/");
        dollarVariables.addAll(findDollarVariables(code));
        identifiers.addAll(dollarVariables);
        WORD.matcher(code).results().forEach(this::addWord);

        // A shell expands what seems to be a comment in a here-document.
        Set<String> commentedVariables = findDollarVariables(text);
        commentedVariables.removeAll(findDollarVariables(uncommented));
        if (uncommented.contains("<<") || uncommented.lines().anyMatch(ScriptText::opensString)) {
            substitutedVariables.addAll(commentedVariables);
            dollarVariables.addAll(commentedVariables);
        }
    }

    /** Returns an empty text for a binary file. */
    static ScriptText readFile(Path file, Map<String, String> environment) throws IOException {
        String name = FileDigests.getFileName(file);
        if (isElfFile(file)) {
            return new ScriptText("", Kind.ELF, environment);
        }
        long size = Files.size(file);
        if (isScript(file)) {
            // An archive can follow the script that extracts it.
            String[] parts = readPrefix(file, MAX_SCRIPT_BYTES).split("\0", 2);
            if (parts.length == 1 && size > MAX_SCRIPT_BYTES) {
                throw new IOException("script %s is too large: size=%d".formatted(file, size));
            }
            return new ScriptText(parts[0], Kind.SCRIPT, environment);
        }
        String text =
                size > MAX_DATA_BYTES || GENOMIC_FILE_NAME.matcher(name).matches()
                        ? ""
                        : readPrefix(file, MAX_DATA_BYTES);
        if (text.isEmpty() || text.contains("\0")) {
            return new ScriptText("", Kind.DATA, environment);
        }
        boolean isData =
                (size > MAX_POSSIBLE_SCRIPT_BYTES && name.contains("."))
                        || TABLE_NAME.matcher(name).matches();
        return new ScriptText(text, isData ? Kind.DATA : Kind.POSSIBLE_SCRIPT, environment);
    }

    static boolean isElfFile(Path file) throws IOException {
        return readPrefix(file, ELF_MAGIC.length()).equals(ELF_MAGIC);
    }

    static boolean isScript(Path file) throws IOException {
        return SCRIPT_NAME.matcher(FileDigests.getFileName(file)).matches()
                || readPrefix(file, 2).equals("#!");
    }

    boolean canBeCode() {
        return kind == Kind.SCRIPT || kind == Kind.POSSIBLE_SCRIPT;
    }

    boolean containsName(String fileName) {
        return words.contains(fileName)
                || (!WORD.matcher(fileName).matches() && code.contains(fileName));
    }

    private static String readPrefix(Path file, int maxBytes) throws IOException {
        try (InputStream input = FileDigests.openFile(file)) {
            return new String(input.readNBytes(maxBytes), UTF_8);
        }
    }

    private static boolean opensString(String line) {
        return line.chars().filter(character -> character == '"').count() % 2 == 1;
    }

    private static Set<String> findDollarVariables(String text) {
        Set<String> names = new LinkedHashSet<>();
        DOLLAR_VARIABLE.matcher(text).results().forEach(match -> names.add(match.group(1)));
        return names;
    }

    private String substituteDirectories(String text, Map<String, String> environment) {
        String substituted =
                DIRECTORY_VARIABLE
                        .matcher(text)
                        .replaceAll(
                                match ->
                                        substituteVariable(
                                                match.group(match.group(1) == null ? 2 : 1),
                                                environment));
        return HOME_DIRECTORY
                .matcher(substituted)
                .replaceAll(_ -> substituteVariable("HOME", environment));
    }

    private String substituteVariable(String name, Map<String, String> environment) {
        String value = environment.getOrDefault(name, "");
        if (!value.startsWith("/")) {
            return "$0";
        }
        substitutedVariables.add(name);
        return Matcher.quoteReplacement(value);
    }

    private void addWord(MatchResult match) {
        char previous = match.start() == 0 ? ' ' : code.charAt(match.start() - 1);
        boolean isInPath = previous == '/' || code.startsWith("/", match.end());
        String word = match.group();
        if (isInPath || "\"'}".indexOf(previous) >= 0) {
            pathWords.add(word);
        }
        // A name can directly follow an option or an escape, as in -MModel, \nsort or ${1-sort}.
        String suffix =
                word.substring(previous == '-' || previous == '\\' ? 1 : word.indexOf('-') + 1);
        for (String name :
                suffix.length() < 2 ? new String[] {word} : new String[] {word, suffix}) {
            if (words.add(name)) {
                IDENTIFIER.matcher(name).results().forEach(part -> identifiers.add(part.group()));
            }
            if (!isInPath) {
                programWords.add(name);
            }
        }
    }
}
