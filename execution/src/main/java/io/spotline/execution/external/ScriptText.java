package io.spotline.execution.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The possible names in a text of any language: an argument, a variable's value or a file. */
final class ScriptText {
    enum Kind {
        /** An argument, a value, or a file with a shebang or the extension of a script. */
        SCRIPT,
        /** Another small text file, which a program can source or interpret. */
        POSSIBLE_SCRIPT,
        /** A table or a large text, in which only the paths of existing files count. */
        DATA,
        /** The start of a larger text. If it names a file, the remainder can name others. */
        TRUNCATED_DATA,
        ELF
    }

    static final Pattern IDENTIFIER = Pattern.compile("\\b[A-Za-z_]\\w*+");
    static final Pattern SCRIPT_NAME =
            Pattern.compile(".*\\.(sh|bash|py|pl|pm|[rR]|rb|[cm]?js|awk|lua)");

    /** The header of a GTF file also starts with "#!". */
    private static final Pattern SHEBANG = Pattern.compile("#![ \t]*/");

    private static final int MAX_SHEBANG_PREFIX_BYTES = 16;
    private static final String ELF_MAGIC = "\177ELF";

    /**
     * Also limits the sum over a command's texts, whose words take about 20 times as much memory.
     */
    static final int MAX_SCRIPT_BYTES = 2 << 20;

    private static final int MAX_WORD_LIST_BYTES = 4 << 10;
    private static final Pattern OPERATOR = Pattern.compile("[$=(|<]| [->]|~/|/\\*|\":|: ");
    private static final Pattern POSSIBLE_PATH = Pattern.compile("/(\\w++/|[A-Za-z_]\\w)");
    private static final Pattern EXTENSION_REMOVAL =
            Pattern.compile("%\\.\\*|splitext|with_suffix|\\.stem\\b|rsplit|sans_ext");
    private static final Pattern PARENT_LOOKUP =
            Pattern.compile(
                    "\\bdirname\\b|\\.parents?\\b(?!\\()|%/\\*|\\bpath\\.split\\(|\\.with_stem\\("
                            + "|\\.with_name\\((?!['\"][\\w.-]++['\"]\\))");
    private static final Pattern OWN_PATH =
            Pattern.compile("\\$\\{?0|argv\\[0]|BASH_SOURCE|(?i:__file__)|import\\.meta");

    /** A shell does not expand $0 in single quotes, where it is the record of awk. */
    private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*+'");

    private static final Pattern OWN_DIRECTORY =
            Pattern.compile(
                    "BASH_SOURCE|\\$\\{0%|(?i:__file__)|__dir|FindBin|sys\\.path\\[0]|import\\.meta|--file=");
    static final int MAX_POSSIBLE_SCRIPT_BYTES = 64 << 10;
    static final int MAX_DATA_BYTES = 1 << 20;
    private static final Pattern TABLE_NAME = Pattern.compile(".*\\.[ct]sv");

    /** The paths in the headers of these formats describe how the file was made. */
    static final Pattern GENOMIC_FILE_NAME =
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

    /** Present only for {@link Kind#TRUNCATED_DATA}. */
    final @Nullable TextRemainder remainder;

    final boolean removesExtensions;
    final boolean usesOwnLocation;

    /** The lines that take the directory of a path other than the script's own. */
    final List<String> parentLookups;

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
        this(text, kind, environment, null);
    }

    private ScriptText(
            String text,
            Kind kind,
            Map<String, String> environment,
            @Nullable TextRemainder remainder) {
        this.kind = kind;
        this.remainder = remainder;
        if (!canBeCode()) {
            code =
                    text.lines()
                            .filter(POSSIBLE_PATH.asPredicate())
                            .collect(Collectors.joining("\n"));
            removesExtensions = false;
            usesOwnLocation = false;
            parentLookups = List.of();
            return;
        }
        String uncommented = IgnoredText.removeComments(text);
        code =
                substituteDirectories(
                                IgnoredText.removeWrittenPaths(uncommented, environment),
                                environment)
                        .replace("\\ ", " ")
                        .replace("\\/", "/");
        removesExtensions = EXTENSION_REMOVAL.matcher(code).find();
        usesOwnLocation =
                OWN_DIRECTORY.matcher(code).find()
                        || (OWN_PATH.matcher(code).find() && PARENT_LOOKUP.matcher(code).find());
        parentLookups =
                code.lines()
                        .map(ScriptText::removeAwkRecordVariables)
                        .flatMap(line -> Arrays.stream(line.split(";", -1)))
                        .filter(PARENT_LOOKUP.asPredicate().and(OWN_PATH.asPredicate().negate()))
                        .toList();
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
        return readFile(file, environment, /* isGenerated= */ false);
    }

    /** A generated file is data unless it is a script, or is small and has an operator. */
    static ScriptText readFile(Path file, Map<String, String> environment, boolean isGenerated)
            throws IOException {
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
                GENOMIC_FILE_NAME.matcher(name).matches() ? "" : readPrefix(file, MAX_DATA_BYTES);
        if (text.isEmpty() || text.contains("\0")) {
            return new ScriptText("", Kind.DATA, environment);
        }
        if (size > MAX_DATA_BYTES) {
            return new ScriptText(
                    text,
                    Kind.TRUNCATED_DATA,
                    environment,
                    new TextRemainder(file, MAX_DATA_BYTES));
        }
        int maxWordListBytes = isGenerated ? 0 : MAX_WORD_LIST_BYTES;
        int maxCodeBytes =
                OPERATOR.matcher(text).find() ? MAX_POSSIBLE_SCRIPT_BYTES : maxWordListBytes;
        boolean isData =
                (size > maxCodeBytes && (isGenerated || name.contains(".")))
                        || TABLE_NAME.matcher(name).matches();
        return new ScriptText(text, isData ? Kind.DATA : Kind.POSSIBLE_SCRIPT, environment);
    }

    static boolean isElfFile(Path file) throws IOException {
        return readPrefix(file, ELF_MAGIC.length()).equals(ELF_MAGIC);
    }

    static boolean isScript(Path file) throws IOException {
        return SCRIPT_NAME.matcher(FileDigests.getFileName(file)).matches()
                || SHEBANG.matcher(readPrefix(file, MAX_SHEBANG_PREFIX_BYTES)).lookingAt();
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

    private static String removeAwkRecordVariables(String line) {
        return QUOTED_TEXT
                .matcher(line)
                .replaceAll(match -> Matcher.quoteReplacement(match.group().replace("$0", "")));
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
        // A command has its own working directory.
        if (!value.startsWith("/") || name.equals("PWD") || name.equals("OLDPWD")) {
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
