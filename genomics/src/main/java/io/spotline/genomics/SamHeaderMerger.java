package io.spotline.genomics;

import io.spotline.api.MalformedRecordException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Merges SAM headers, one after another. */
final class SamHeaderMerger {
    /** A line of the merged header, and the input that it comes from. */
    private record Origin(SamHeaderLine line, String source) {}

    /** A line and its number among the equal lines of one header, which can repeat a comment. */
    private record Occurrence(String text, int number) {}

    private final boolean renamesReadGroups;
    private final Map<String, Origin> contigsByName = new HashMap<>();
    private final Set<List<String>> contigOrders = new LinkedHashSet<>();
    // By tag, as in "RG:Z:id".
    private final Map<String, Origin> originsByTag = new HashMap<>();
    // By the fields of a read group, or those of a program and then of its predecessors.
    private final Map<List<Set<String>>, String> idsByDefinition = new HashMap<>();
    private final Set<Occurrence> otherLines = new LinkedHashSet<>();
    private final Set<List<String>> knownContigLines = new HashSet<>();
    private @Nullable SamHeaderLine versionLine;
    // The first header decides how many of otherLines precede the contigs.
    private int leadingLineCount;

    SamHeaderMerger(boolean renamesReadGroups) {
        this.renamesReadGroups = renamesReadGroups;
    }

    /** Like {@link #addHeader}, and names {@code source} if the lines are invalid. */
    Map<String, String> addLines(String source, List<String> lines) {
        // Most files repeat the same thousands of contigs, which need not be parsed again.
        Map<Boolean, List<String>> linesByIsContig =
                lines.stream().collect(Collectors.partitioningBy(line -> line.startsWith("@SQ\t")));
        boolean hasNewContigs =
                knownContigLines.add(Objects.requireNonNull(linesByIsContig.get(true)));
        SamHeader header;
        try {
            header =
                    SamHeader.parseLines(
                            hasNewContigs
                                    ? lines
                                    : Objects.requireNonNull(linesByIsContig.get(false)));
        } catch (MalformedRecordException exception) {
            throw new MalformedRecordException(source + ": " + exception.getMessage());
        }
        return addHeader(source, header);
    }

    /** Returns the tags, such as {@code RG:Z:id}, that the source's records must replace. */
    Map<String, String> addHeader(String source, SamHeader header) {
        List<SamHeaderLine> lines = header.getLines().stream().map(SamHeaderLine::new).toList();
        if (versionLine == null) {
            leadingLineCount = header.getLeadingLineCount();
        }
        // The concatenation of sorted files is not sorted.
        versionLine = versionLine == null ? lines.getFirst() : versionLine.removeOrder();
        contigOrders.add(header.getContigs().stream().map(Contig::name).toList());
        Map<String, SamHeaderLine> programsById = new HashMap<>();
        lines.stream()
                .filter(line -> line.hasType("PG"))
                .forEach(line -> programsById.putIfAbsent(line.getValue("ID"), line));

        Map<SamHeaderLine, String> idsByLine = new HashMap<>();
        Map<String, String> newTagsByTag = new TreeMap<>();
        for (SamHeaderLine line : lines) {
            if (line.hasType("SQ")) {
                addContig(new Origin(line, source));
            } else if (line.hasType("RG") || line.hasType("PG")) {
                String id =
                        chooseId(new Origin(line, source), describeDefinition(line, programsById));
                idsByLine.put(line, id);
                newTagsByTag.putIfAbsent(formatTag(line, line.getValue("ID")), formatTag(line, id));
            }
        }
        Map<String, Integer> countsByText = new HashMap<>();
        for (SamHeaderLine line : lines) {
            String id = idsByLine.get(line);
            if (id == null && !line.hasType("HD") && !line.hasType("SQ")) {
                otherLines.add(
                        new Occurrence(
                                line.text(), countsByText.merge(line.text(), 1, Integer::sum)));
            } else if (id != null
                    && Objects.requireNonNull(originsByTag.get(formatTag(line, id)))
                            .equals(new Origin(line, source))) {
                String referenceTag = line.hasType("PG") ? "PP" : "PG";
                SamHeaderLine renamed = line.withValue("ID", id);
                String text =
                        line.findValue(referenceTag)
                                .map(programsById::get)
                                .map(idsByLine::get)
                                .map(programId -> renamed.withValue(referenceTag, programId))
                                .orElse(renamed)
                                .text();
                otherLines.add(new Occurrence(text, 1));
            }
        }
        newTagsByTag.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
        return newTagsByTag;
    }

    SamHeader buildHeader() {
        List<String> lines = new ArrayList<>();
        if (versionLine != null) {
            lines.add(versionLine.text());
        }
        otherLines.stream().limit(leadingLineCount).forEach(line -> lines.add(line.text()));
        ContigDictionary.mergeOrders(contigOrders)
                .forEach(
                        name ->
                                lines.add(
                                        Objects.requireNonNull(contigsByName.get(name))
                                                .line()
                                                .text()));
        otherLines.stream().skip(leadingLineCount).forEach(line -> lines.add(line.text()));
        return SamHeader.parseLines(lines);
    }

    private void addContig(Origin contig) {
        String name = contig.line().getValue("SN");
        Origin known = contigsByName.putIfAbsent(name, contig);
        if (known == null || known.line().equals(contig.line())) {
            return;
        }
        SamHeaderLine merged = known.line();
        for (String field : contig.line().listFields()) {
            String[] tagAndValue = field.split(":", 2);
            String knownValue = merged.findValue(tagAndValue[0]).orElse(null);
            if (knownValue == null) {
                merged =
                        tagAndValue.length == 2
                                ? merged.withValue(tagAndValue[0], tagAndValue[1])
                                : merged;
            } else if (field.matches("(LN|M5):.*")
                    && !HeaderDefinitions.areValuesEqual(knownValue, tagAndValue[1])) {
                throw new MalformedRecordException(
                        "contig %s has %s in %s, but %s:%s in %s, so the files refer to different assemblies"
                                .formatted(
                                        name,
                                        field,
                                        contig.source(),
                                        tagAndValue[0],
                                        knownValue,
                                        known.source()));
            }
        }
        contigsByName.put(name, new Origin(merged, known.source()));
    }

    private String chooseId(Origin origin, List<Set<String>> definition) {
        String knownId = idsByDefinition.get(definition);
        if (knownId != null) {
            return knownId;
        }
        SamHeaderLine line = origin.line();
        String id = line.getValue("ID");
        Origin rival = originsByTag.get(formatTag(line, id));
        if (rival != null && line.hasType("RG") && !renamesReadGroups) {
            throw new MalformedRecordException(
                    "read group %s is \"%.200s\" in %s, but \"%.200s\" in %s; MergedAlignments.readFiles renames such read groups"
                            .formatted(
                                    id,
                                    line.text(),
                                    origin.source(),
                                    rival.line().text(),
                                    rival.source()));
        }
        for (int number = 2;
                originsByTag.putIfAbsent(formatTag(line, id), origin) != null;
                number++) {
            id = line.getValue("ID") + "-" + number;
        }
        idsByDefinition.put(definition, id);
        return id;
    }

    private static List<Set<String>> describeDefinition(
            SamHeaderLine line, Map<String, SamHeaderLine> programsById) {
        Set<SamHeaderLine> chain = new LinkedHashSet<>();
        SamHeaderLine link = line;
        while (link != null && chain.add(link)) {
            link = link.findValue("PP").map(programsById::get).orElse(null);
        }
        return chain.stream().map(member -> Set.copyOf(member.listFields())).toList();
    }

    private static String formatTag(SamHeaderLine line, String id) {
        return (line.hasType("RG") ? "RG:Z:" : "PG:Z:") + id;
    }
}
