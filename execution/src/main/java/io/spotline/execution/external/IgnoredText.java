package io.spotline.execution.external;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Removes the parts of a text that cause no read. Syntax that these patterns do not recognize stays
 * in the text, and so counts as a dependency.
 */
final class IgnoredText {
    private static final Pattern COMMENT_LINE = Pattern.compile("\\s*+(#(?!!|include)|// )");
    private static final Pattern TRAILING_COMMENT = Pattern.compile("\\s#++\\s[^;|]*+$");
    private static final Pattern EXPANSION = Pattern.compile("\\$?\\{|\\$\\(|`");
    private static final Pattern LITERAL_QUOTE = Pattern.compile("\\\\.|(?<=\\w)'(?=[a-z]{1,2} )");
    private static final Pattern QUOTED_STRING = Pattern.compile("'[^']*+'|\"[^\"]*+\"");
    private static final Pattern QUOTE = Pattern.compile("['\"]");

    private static final String LITERAL_PATH =
            "'/[^'\\n]*+'|\"/[^\"`(\\n]*+\"|~?/[^\\s|&;,()<>`'\"]*+";
    private static final String TARGET =
            "(?<target>"
                    + LITERAL_PATH
                    + "|\"?(?:\\$\\{?)?(?<variable>[A-Za-z_]\\w*+)(?![.(\\[{:-])}?\"?(?:/[\\w./-]*+)?)";

    private static final Pattern[] WRITES = {
        // A redirection of a shell or awk, a command that only creates its operand, and Perl's
        // open.
        Pattern.compile(
                "(?:>>|(?<!\\S)[\\d&]?>|\\b(?:tee(?: -a)?|mkdir(?: -p)?) "
                        + "|\\bopen\\b[^,\\n]{1,40}, *['\"]>>?(?:['\"] *,)?) *"
                        + TARGET),
        Pattern.compile("\\bopen\\(" + TARGET + "(?=, *(?:mode=)?['\"][aw][bt]?['\"])"),
        Pattern.compile("\\b(?<target>(?<variable>\\w++))(?=\\.open\\(['\"][aw][bt]?['\"])"),
        Pattern.compile(
                "(?:FileHandler\\(|\\bbasicConfig\\([^()]{0,200}?filename=|\\bappendFile(?:Sync)?\\()"
                        + TARGET)
    };

    /** The value can be a default, an argument of Path, or start with another variable. */
    private static final Pattern PATH_ASSIGNMENT =
            Pattern.compile(
                    "(?m)(?:^|(?<=[;{]))[ \\t]*+(?:(?:my|our|local|readonly|const) )?\\$?(?<name>\\w++) *= *"
                            + "(?:Path\\(|\"?\\$\\{\\k<name>:-)?(?:\"?\\$\\{?(?<parent>\\w++)}?/[\\w./-]++|"
                            + LITERAL_PATH
                            + ")[)\"]?(?= *(?:[;}]|$))");

    private static final Pattern PERL_ERROR_MESSAGE = Pattern.compile("\\bdie[ (]\"[^\"\\n]*+\"");

    private IgnoredText() {}

    static String removeComments(String text) {
        return text.lines().map(IgnoredText::removeComment).collect(Collectors.joining("\n"));
    }

    private static String removeComment(String line) {
        // In a here-document or an f-string, a line such as ##reference=$(cat FILE) is expanded.
        if (COMMENT_LINE.matcher(line).lookingAt()) {
            Matcher expansion = EXPANSION.matcher(line);
            return expansion.find() ? line.substring(expansion.start()) : "";
        }
        Matcher comment = TRAILING_COMMENT.matcher(line);
        return comment.find()
                        && hasBalancedQuotes(line.substring(0, comment.start()))
                        && hasBalancedQuotes(comment.group())
                        && !EXPANSION.matcher(comment.group()).find()
                ? line.substring(0, comment.start())
                : line;
    }

    private static boolean hasBalancedQuotes(String text) {
        String unescaped = LITERAL_QUOTE.matcher(text).replaceAll("");
        return !QUOTE.matcher(QUOTED_STRING.matcher(unescaped).replaceAll("")).find();
    }

    /** Removes each path that is only written, also through a variable that has no other use. */
    static String removeWrittenPaths(String text, Map<String, String> environment) {
        Set<String> writtenVariables = new HashSet<>();
        String remainder = text;
        for (Pattern write : WRITES) {
            remainder =
                    write.matcher(remainder)
                            .replaceAll(
                                    match -> removeTarget(match, environment, writtenVariables));
        }
        String previous;
        do {
            previous = remainder;
            String code = PERL_ERROR_MESSAGE.matcher(remainder).replaceAll("");
            remainder =
                    PATH_ASSIGNMENT
                            .matcher(remainder)
                            .replaceAll(match -> removeAssignment(match, code, writtenVariables));
        } while (!remainder.equals(previous));
        return remainder;
    }

    private static String removeAssignment(
            MatchResult match, String code, Set<String> writtenVariables) {
        String name = match.group("name");
        if (!writtenVariables.contains(name)
                || countUses(name, code) > countUses(name, match.group())) {
            return "$0";
        }
        if (match.group("parent") != null) {
            writtenVariables.add(match.group("parent"));
        }
        return "";
    }

    private static String removeTarget(
            MatchResult match, Map<String, String> environment, Set<String> writtenVariables) {
        String variable = match.group("variable");
        if (variable != null) {
            // The operator can be a comparison, as in (( depth > MIN_DEPTH )) or depth > sum/COUNT.
            boolean usesOtherValue =
                    ScriptText.IDENTIFIER
                            .matcher(match.group("target"))
                            .results()
                            .anyMatch(
                                    name ->
                                            !environment
                                                    .getOrDefault(name.group(), "/")
                                                    .startsWith("/"));
            if (usesOtherValue) {
                return "$0";
            }
            writtenVariables.add(variable);
        }
        int operatorLength = match.start("target") - match.start();
        return Matcher.quoteReplacement(match.group().substring(0, operatorLength) + " ");
    }

    private static long countUses(String variable, String code) {
        return Pattern.compile("\\b" + variable + "\\b").matcher(code).results().count();
    }
}
