package io.spotline.execution.environment;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An OCI image. Of the machine's files, a command sees only its working directory and those for
 * name resolution.
 *
 * @param variables the image's assignments, as {@code NAME=value}
 */
record ImageEnvironment(Path root, List<String> variables) implements PackedEnvironment {
    private static final String WHITEOUT_PREFIX = ".wh.";
    private static final String OPAQUE_WHITEOUT = ".wh..wh..opq";
    private static final List<String> HOST_FILES = List.of("/etc/hosts", "/etc/resolv.conf");

    /** Every command has the same locale and time zone. */
    private static final String FIXED_VARIABLES = "LANG|LANGUAGE|LC_.*|TZ";

    private static final String DEFAULT_PATH =
            "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

    /** Builds the new directory {@code root} from the image in {@code layout}, and deletes that. */
    static ImageEnvironment applyLayers(Path layout, Path root) throws IOException {
        ImageLayout.Image image = new ImageLayout(layout).readImage();
        Path layer = root.resolveSibling("layer");
        Files.createDirectory(root);
        for (Path archive : image.layers()) {
            extractLayer(archive, layer, root);
            mergeDirectory(layer, root);
            deleteTree(layer);
        }
        deleteTree(layout);
        // A mount point must not be a link, which may dangle.
        if (Files.isDirectory(root.resolve("etc"), NOFOLLOW_LINKS)) {
            for (String file : HOST_FILES) {
                deleteTree(root.resolve(file.substring(1)));
            }
        }
        return new ImageEnvironment(root, image.variables());
    }

    /** A hard link can name a file of a lower layer, which tar then needs in {@code layer}. */
    private static void extractLayer(Path archive, Path layer, Path root) throws IOException {
        try {
            EnvironmentTools.extractArchive(archive, layer);
            return;
        } catch (InvalidEnvironmentException _) {
            EnvironmentTools.makeDirectoriesWritable(layer);
            deleteTree(layer);
        }
        Path realRoot = root.toRealPath();
        Map<Path, Path> lowerFilesByLink = new HashMap<>();
        for (String name : EnvironmentTools.listLinkTargets(archive)) {
            Path file = realRoot.resolve("./" + name).normalize();
            if (file.startsWith(realRoot)
                    && Files.isRegularFile(file)
                    && file.toRealPath().equals(file)) {
                lowerFilesByLink.put(layer.resolve(realRoot.relativize(file)), file);
            }
        }
        for (Map.Entry<Path, Path> link : lowerFilesByLink.entrySet()) {
            Files.createDirectories(link.getKey().resolveSibling(""));
            Files.createLink(link.getKey(), link.getValue());
        }
        EnvironmentTools.extractArchive(archive, layer);
        // These are no entries of the layer, whose whiteouts can delete them.
        for (Map.Entry<Path, Path> link : lowerFilesByLink.entrySet()) {
            if (Files.isRegularFile(link.getKey(), NOFOLLOW_LINKS)
                    && Files.isSameFile(link.getKey(), link.getValue())) {
                deleteWithEmptyParents(link.getKey(), layer);
            }
        }
    }

    private static void deleteWithEmptyParents(Path path, Path layer) throws IOException {
        Files.delete(path);
        Path parent = path.resolveSibling("");
        if (!parent.equals(layer) && EnvironmentTools.listChildren(parent).isEmpty()) {
            deleteWithEmptyParents(parent, layer);
        }
    }

    /** Follows no link, so a layer changes nothing outside {@code target}. */
    private static void mergeDirectory(Path source, Path target) throws IOException {
        List<Path> entries = EnvironmentTools.listChildren(source);
        for (Path existing : EnvironmentTools.listChildren(target)) {
            if (Files.exists(source.resolve(OPAQUE_WHITEOUT), NOFOLLOW_LINKS)
                    || Files.exists(
                            source.resolve(WHITEOUT_PREFIX + existing.getFileName()),
                            NOFOLLOW_LINKS)) {
                deleteTree(existing);
            }
        }
        for (Path entry : entries) {
            Path name = source.relativize(entry);
            Path destination = target.resolve(name);
            if (name.toString().startsWith(WHITEOUT_PREFIX)) {
                continue;
            }
            if (!Files.isDirectory(entry, NOFOLLOW_LINKS)) {
                deleteTree(destination);
                Files.move(entry, destination, ATOMIC_MOVE);
                continue;
            }
            if (!Files.isDirectory(destination, NOFOLLOW_LINKS)) {
                deleteTree(destination);
                Files.createDirectory(destination);
            }
            mergeDirectory(entry, destination);
        }
    }

    private static void deleteTree(Path path) throws IOException {
        if (Files.exists(path, NOFOLLOW_LINKS)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    @Override
    public List<String> createLauncherArguments(Path workingDirectory, Path temporaryDirectory) {
        List<String> arguments = EnvironmentTools.startSandboxArguments();
        // The root is writable until bwrap has created its mount points.
        arguments.addAll(List.of("--bind", root.toString(), "/", "--dev", "/dev"));
        arguments.addAll(List.of("--bind", "/proc", "/proc", "--ro-bind-try", "/sys", "/sys"));
        arguments.addAll(List.of("--bind", temporaryDirectory.toString(), "/tmp"));
        HOST_FILES.forEach(file -> arguments.addAll(List.of("--ro-bind-try", file, file)));
        // The worker attributes a process to its job by the path of its working directory. The
        // tmpfs keeps the mount points of all processes from accumulating in the image.
        Path commonDirectory = root;
        while (!workingDirectory.startsWith(commonDirectory)) {
            commonDirectory = commonDirectory.resolve("..").normalize();
        }
        arguments.addAll(List.of("--tmpfs", commonDirectory.toString()));
        String directory = workingDirectory.toString();
        arguments.addAll(List.of("--bind", directory, directory, "--chdir", directory));
        arguments.addAll(List.of("--remount-ro", "/", "--setenv", "PATH", DEFAULT_PATH));
        arguments.addAll(List.of("--setenv", "HOME", "/tmp", "--unsetenv", "TMPDIR"));
        for (String variable : variables) {
            String[] parts = variable.split("=", 2);
            if (parts.length == 2 && !parts[0].matches(FIXED_VARIABLES)) {
                arguments.addAll(List.of("--setenv", parts[0], parts[1]));
            }
        }
        arguments.add("--");
        return arguments;
    }

    @Override
    public Path getPinnedDirectory() {
        return Path.of("/");
    }
}
