package io.spotline.testsupport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Builds the archives that {@code Command.withEnvironment} takes, without conda or a registry. */
public final class TestEnvironments {
    /** Stands for the environment's path in its text files, until they are unpacked. */
    public static final String PLACEHOLDER = "/opt/anaconda1anaconda2anaconda3";

    private TestEnvironments() {}

    /**
     * Returns an archive in the layout of conda-pack, with executable text files and {@code
     * programs}.
     */
    public static Path packCondaEnvironment(
            Path directory, Map<String, String> textsByPath, String... programs) throws Exception {
        Path prefix = Files.createTempDirectory(directory, "conda");
        Files.createDirectory(prefix.resolve("bin"));
        for (Map.Entry<String, String> text : textsByPath.entrySet()) {
            Files.createDirectories(prefix.resolve(text.getKey()).getParent());
            Files.writeString(prefix.resolve(text.getKey()), text.getValue());
        }
        Files.writeString(
                prefix.resolve("bin/conda-unpack"),
                """
            import pathlib
            prefix = pathlib.Path(__file__).parents[1]
            for name in %s:
                file = prefix / name
                file.write_text(file.read_text().replace("%s", str(prefix)))
            """
                        .formatted(formatStrings(textsByPath.keySet()), PLACEHOLDER));
        for (String program : programs) {
            runScript(prefix, "cp \"$(command -v " + program + ")\" bin");
        }
        runScript(prefix, "chmod -R +x .; tar -czf ../conda.tar.gz *");
        return directory.resolve("conda.tar.gz");
    }

    /**
     * Returns an OCI archive. Each script creates the files of one layer in its working directory.
     */
    public static Path packImage(Path directory, List<String> variables, String... layerScripts)
            throws Exception {
        Path layout = Files.createTempDirectory(directory, "layout");
        List<String> layers = new ArrayList<>();
        for (String script : layerScripts) {
            runScript(
                    Files.createTempDirectory(directory, "layer"),
                    script + "; tar -czf ../layer.tar.gz .; chmod -R u+w .");
            layers.add(addBlob(layout, Files.readAllBytes(directory.resolve("layer.tar.gz"))));
        }
        String architecture = System.getProperty("os.arch").replace("aarch64", "arm64");
        String configuration =
                "{\"os\":\"linux\",\"architecture\":\"%s\",\"config\":{\"Env\":%s}}"
                        .formatted(architecture, formatStrings(variables));
        String manifest =
                "{\"config\":%s,\"layers\":%s}"
                        .formatted(addBlob(layout, configuration.getBytes(UTF_8)), layers);
        Files.writeString(
                layout.resolve("index.json"),
                "{\"manifests\":[%s]}".formatted(addBlob(layout, manifest.getBytes(UTF_8))));
        Files.writeString(layout.resolve("oci-layout"), "{\"imageLayoutVersion\":\"1.0.0\"}");
        runScript(layout, "tar -cf ../image.tar .");
        return directory.resolve("image.tar");
    }

    /** Returns the blob's descriptor. */
    private static String addBlob(Path layout, byte[] content) throws Exception {
        String hash =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
        Files.write(Files.createDirectories(layout.resolve("blobs/sha256")).resolve(hash), content);
        return "{\"digest\":\"sha256:%s\",\"size\":%d}".formatted(hash, content.length);
    }

    private static String formatStrings(Collection<String> values) {
        return values.stream().map(value -> '"' + value + '"').toList().toString();
    }

    private static void runScript(Path directory, String script) throws Exception {
        Process process =
                new ProcessBuilder("sh", "-ec", script)
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("script=" + script + " failed: " + output);
        }
    }
}
