import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.Job;
import io.spotline.execution.local.LocalRunner;
import io.spotline.genomics.CramFormat;
import io.spotline.genomics.CramOutput;
import io.spotline.genomics.ReferenceGenome;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.SamHeader;
import io.spotline.genomics.SamRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Compares CRAM input and output with those of samtools. The arguments are a new directory, a FASTA
 * file with its index, and SAM or CRAM files. Each CRAM file is read. Each SAM file is written, and
 * read from the CRAM versions 2.1, 3.0 and 3.1 that samtools makes of it.
 */
public final class CompareCram {
    private static final Pattern FLOAT_VALUES =
            Pattern.compile("(?<=\t..:f:|\t..:B:f,)[^\t\n]+");

    private final Path directory;
    private final String fasta;
    private final Map<String, Integer> countsByOutcome = new TreeMap<>();

    private CompareCram(Path directory, String fasta) {
        this.directory = directory;
        this.fasta = fasta;
    }

    public static void main(String[] arguments) throws Exception {
        CompareCram comparison =
                new CompareCram(Files.createDirectory(Path.of(arguments[0])), arguments[1]);
        for (String file : List.of(arguments).subList(2, arguments.length)) {
            comparison.compareFile(file);
        }
        System.out.println(comparison.countsByOutcome);
    }

    private void compareFile(String file) throws IOException {
        if (file.endsWith(".cram")) {
            compareRecords("read " + file, () -> viewCram(file), () -> readCram(file));
            return;
        }
        String cram = directory.resolve("samtools.cram").toString();
        for (String version : List.of("2.1", "3.0", "3.1")) {
            compareRecords(
                    "read " + version + " " + file,
                    () -> convertWithSamtools("cat", file, version, cram),
                    () -> readCram(cram));
        }
        compareRecords(
                "write " + file,
                () -> convertWithSamtools("samtools sort", file, "3.0", cram),
                () -> viewCram(writeCram(file)));
    }

    private void compareRecords(String name, Callable<String> samtools, Callable<String> spotline)
            throws IOException {
        String outcome = "refused by samtools";
        String detail = "";
        try {
            String expected = normalizeFloats(samtools.call());
            outcome = "refused by Spotline";
            String actual = normalizeFloats(spotline.call());
            outcome = actual.equals(expected) ? "equal" : "different";
            if (!actual.equals(expected)) {
                Path files = Files.createTempDirectory(directory, "difference");
                Files.writeString(files.resolve("expected.sam"), expected);
                Files.writeString(files.resolve("actual.sam"), actual);
                detail = files.toString();
            }
        } catch (Exception exception) {
            detail = String.valueOf(exception.getMessage()).lines().findFirst().orElse("");
        }
        countsByOutcome.merge(outcome, 1, Integer::sum);
        if (!outcome.equals("equal")) {
            System.out.println(outcome + ": " + name + ": " + detail);
        }
    }

    private String convertWithSamtools(String reader, String sam, String version, String cram)
            throws Exception {
        runScript(
                reader + " \"$1\" | samtools view -T \"$0\" -O cram,version=\"$2\" -o \"$3\"",
                sam,
                version,
                cram);
        return viewCram(cram);
    }

    private String viewCram(String cram) throws Exception {
        return runScript("samtools view -T \"$0\" \"$1\"", cram);
    }

    private String runScript(String script, String... arguments) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("bash", "-o", "pipefail", "-c", script, fasta);
        builder.command().addAll(List.of(arguments));
        // samtools must not download a contig that the FASTA file lacks.
        builder.environment().put("REF_PATH", directory.toString());
        Process process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("exit status " + process.exitValue());
        }
        return output;
    }

    private String readCram(String cram) throws Exception {
        String reference = fasta;
        Path output =
                runJob(
                        pipeline ->
                                pipeline.read(
                                                cram,
                                                new CramFormat(
                                                        ReferenceGenome.pinFasta(
                                                                pipeline, reference)))
                                        .toFile("lines")
                                        .writeText(SamRecord::formatLine));
        return Files.readString(output.resolve("lines/lines.txt"));
    }

    /** Spotline has Java's notation for floating-point tags, and samtools that of {@code %g}. */
    private static String normalizeFloats(String lines) {
        return FLOAT_VALUES
                .matcher(lines)
                .replaceAll(
                        values ->
                                Arrays.stream(values.group().split(","))
                                        .map(value -> "%g".formatted(Float.parseFloat(value)))
                                        .collect(Collectors.joining(",")));
    }

    private String writeCram(String sam) throws Exception {
        String reference = fasta;
        Job job =
                pipeline ->
                        pipeline.read(sam, new SamFormat())
                                .toFile("reads")
                                .write(
                                        new CramOutput(
                                                ReferenceGenome.pinFasta(pipeline, reference),
                                                SamHeader.loadHeader(
                                                        pipeline, sam, new SamFormat())));
        return runJob(job).resolve("reads/reads.cram").toString();
    }

    private Path runJob(Job job) throws Exception {
        Path output = Files.createTempDirectory(directory, "job").resolve("output");
        LocalRunner.runJob(job, Map.of(), output);
        return output;
    }
}
