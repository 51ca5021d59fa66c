package io.spotline.execution.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spotline.execution.external.FileStatus;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files whose modification time a command can have used: those whose status a program
 * gets by name, and those that it reads, unless it is known to ignore the status of a descriptor.
 * Installed software is excepted, because shells and interpreters examine all that they load, and
 * new workers install it at other times. An archiver has no such exception.
 */
final class TimeUses {
    private static final Pattern SOFTWARE_PATH =
            Pattern.compile(
                    "/(etc|usr|s?bin|lib(64)?)(/.*)?"
                            + "|.*/lib(64)?/(python[\\d.]*|perl5?|R|ruby|jvm|node_modules)(/.*)?"
                            + "|.*(\\.(pyc?|p[lm]|R|rb|js|sh|awk|jar|class|so(\\.\\d+)*)|/pyvenv\\.cfg)",
                    Pattern.DOTALL);

    /** These examine the files that they read, but the times affect at most a warning. */
    private static final Set<String> TIME_INDEPENDENT_NAMES =
            Set.of("sort", "bwa", "samtools", "bcftools", "tabix");

    /** These examine their script, whose name need not match {@link #SOFTWARE_PATH}. */
    private static final Pattern INTERPRETER_NAME =
            Pattern.compile("(ba|da)?sh|perl|python[\\d.]*");

    /** It examines a path only to find whether that is a directory already. */
    private static final String MKDIR_PROGRAM_NAME = "mkdir";

    /** No result of these depends on the time of a file that they only read. */
    private static final Pattern CONTENT_READER_NAME =
            Pattern.compile(
                    "(ba|da)?sh|[gm]?awk|cat|tac|grep|sed|head|tail|wc|cut|tr|uniq|paste|join|comm|cmp"
                            + "|xargs|tee|split|dd|od|base64|(md5|sha\\d+)sum|bgzip");

    /** These copy the time of an open file into their output, unless they decompress it. */
    private static final Set<String> COMPRESSOR_NAMES = Set.of("gzip", "pigz");

    /** These copy or compare the time of each file and directory that they are given. */
    private static final Pattern ARCHIVER_NAME =
            Pattern.compile("gzip|pigz|(bsd|g)?tar|zip|cpio|rsync|7z[arz]?");

    /** With one of these options, cp is an archiver. Arguments are separated by NUL. */
    private static final Pattern COPY_TIME_OPTION =
            Pattern.compile("\0(-[a-zA-Z]*[apu]|--(ar|pr|u))");

    /** The C library examines or opens these in any program. */
    private static final Pattern LIBRARY_CONFIGURATION_PATH =
            Pattern.compile(
                    "/etc/(nsswitch\\.conf|resolv\\.conf|localtime)|/usr/share/zoneinfo/.*|.*/gconv-modules.*");

    /** These examine a directory before they expand a glob in it. */
    private static final Pattern SHELL_NAME = Pattern.compile("(ba|da)?sh");

    private static final Pattern COMPRESSED_PATH = Pattern.compile(".*\\.[bt]?gz", Pattern.DOTALL);

    /** Other programs read the clock without a system call, and most only for their logs. */
    private static final String CLOCK_PROGRAM_NAME = "date";

    /** The accesses of a process since it has executed its program. */
    private static final class Program {
        final String name;
        final boolean isArchiver;
        final Set<Path> examinedFiles = new HashSet<>();
        final Set<Path> loadedFiles = new HashSet<>();
        final Map<Path, Set<Path>> examinedDirectoriesByParent = new HashMap<>();

        Program(int threadId, String name) {
            this.name = name;
            isArchiver =
                    name.equals("cp")
                            ? COPY_TIME_OPTION
                                    .matcher(ThreadStatus.readFile(threadId, "cmdline"))
                                    .find()
                            : ARCHIVER_NAME.matcher(name).matches();
        }

        void addTimedFiles(Set<Path> files) {
            examinedFiles.stream().filter(file -> !loadedFiles.contains(file)).forEach(files::add);
        }

        /** The resolution of a path examines no two directories of one parent. */
        void addComparedDirectories(Set<Path> directories) {
            examinedDirectoriesByParent.values().stream()
                    .filter(siblings -> siblings.size() > 1)
                    .forEach(directories::addAll);
        }
    }

    private final Map<Integer, Program> programsByThreadId = new HashMap<>();
    private final Map<Integer, Program> programsByProcessId = new HashMap<>();
    private final Set<Path> timedFiles = new HashSet<>();
    private final Set<Path> comparedDirectories = new HashSet<>();
    private final Set<Path> executedFiles = new HashSet<>();
    private final Set<Path> listedDirectories = new HashSet<>();

    /** The ancestors of the software that has been loaded. */
    private final Set<Path> softwareDirectories = new HashSet<>();

    /** The ancestors of the other files that have been read. */
    private final Set<Path> dataDirectories = new HashSet<>();

    /** The targets of chdir, and their ancestors. Shells and interpreters examine them. */
    private final Set<Path> workingDirectories = new HashSet<>();

    /** Those that a program has examined without their parents, and so not to resolve a path. */
    private final Set<Path> namedDirectories = new HashSet<>();

    private final Set<Path> shellDirectories = new HashSet<>();
    private final Set<Path> archivedPaths = new HashSet<>();
    private boolean hasUsedClock;

    private static boolean isSoftware(Path path) {
        return SOFTWARE_PATH.matcher(path.toString()).matches();
    }

    private static boolean hasShebang(Path file) throws IOException {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            return false;
        }
        try (InputStream input = new FileInputStream(file.toFile())) {
            return input.read() == '#' && input.read() == '!';
        }
    }

    /**
     * @param isDataDirectory whether {@code file} is a directory that no worker has of its own
     */
    void addExamination(int threadId, Path file, boolean isDataDirectory) throws IOException {
        Program program = getProgram(threadId);
        if (program.name.equals(MKDIR_PROGRAM_NAME)) {
            return;
        }
        program.examinedFiles.add(file);
        // Unrelated paths that a program resolves usually differ in their first name.
        if (isDataDirectory && file.getNameCount() > 1) {
            program.examinedDirectoriesByParent
                    .computeIfAbsent(Objects.requireNonNull(file.getParent()), _ -> new HashSet<>())
                    .add(file);
        }
    }

    /** Call after {@link #addExamination} if the program gets the time of {@code file} by name. */
    void addFullStatus(int threadId, Path file, boolean isDataDirectory) throws IOException {
        Program program = getProgram(threadId);
        addArchivedPath(program, file);
        if (isDataDirectory
                && file.getNameCount() > 1
                && program.examinedFiles.contains(file)
                && !program.examinedFiles.contains(file.getParent())
                && !TIME_INDEPENDENT_NAMES.contains(program.name)) {
            (SHELL_NAME.matcher(program.name).matches() ? shellDirectories : namedDirectories)
                    .add(file);
        }
    }

    /** For a file that is opened without O_CLOEXEC, and so not by the loader or the C library. */
    void addOpenFile(int threadId, Path file) throws IOException {
        addArchivedPath(getProgram(threadId), file);
    }

    private void addArchivedPath(Program program, Path path) {
        if (program.isArchiver
                && !isDecompressed(program, path)
                && !LIBRARY_CONFIGURATION_PATH.matcher(path.toString()).matches()) {
            archivedPaths.add(path);
        }
    }

    private static boolean isDecompressed(Program program, Path file) {
        return COMPRESSOR_NAMES.contains(program.name)
                && COMPRESSED_PATH.matcher(file.toString()).matches();
    }

    /** Call when the thread has executed a program. */
    void addInheritedFiles(int threadId) throws IOException {
        Program program = getProgram(threadId);
        if (TIME_INDEPENDENT_NAMES.contains(program.name)
                || CONTENT_READER_NAME.matcher(program.name).matches()) {
            return;
        }
        try (DirectoryStream<Path> links =
                Files.newDirectoryStream(Path.of("/proc/" + threadId, "fd"))) {
            for (Path link : links) {
                if (Files.isRegularFile(link)) {
                    Path file = Files.readSymbolicLink(link);
                    addInput(program, file);
                    addArchivedPath(program, file);
                }
            }
        }
    }

    void addRead(int threadId, Path file) throws IOException {
        Program program = getProgram(threadId);
        if (isSoftware(file)
                || (INTERPRETER_NAME.matcher(program.name).matches() && hasShebang(file))) {
            program.loadedFiles.add(file);
            addWithAncestors(softwareDirectories, file.getParent());
            return;
        }
        if (Files.isRegularFile(file)) {
            addWithAncestors(dataDirectories, file.getParent());
        }
        if (TIME_INDEPENDENT_NAMES.contains(program.name)) {
            program.loadedFiles.add(file);
        } else {
            addInput(program, file);
        }
    }

    /** Nearly every program gets the status of a descriptor, so that call shows no use of it. */
    private static void addInput(Program program, Path file) {
        if (!isDecompressed(program, file)
                && !isSoftware(file)
                && !CONTENT_READER_NAME.matcher(program.name).matches()
                && Files.isRegularFile(file)) {
            program.examinedFiles.add(file);
        }
    }

    private static void addWithAncestors(Set<Path> directories, @Nullable Path directory) {
        while (directory != null && directories.add(directory)) {
            directory = directory.getParent();
        }
    }

    void addWorkingDirectory(Path directory) {
        addWithAncestors(workingDirectories, directory);
    }

    /** {@code file} is a program, or the link by which it is started. */
    void addExecution(Path file) {
        executedFiles.add(file);
    }

    void addListing(Path directory) {
        listedDirectories.add(directory);
    }

    /** Call when the thread has exited or has executed another program. */
    void endThread(int threadId) {
        programsByThreadId.remove(threadId);
        Program program = programsByProcessId.remove(threadId);
        if (program != null) {
            program.addTimedFiles(timedFiles);
            program.addComparedDirectories(comparedDirectories);
        }
    }

    boolean hasUsedClock() {
        return hasUsedClock;
    }

    /** This JVM is none, although it reads files on the command's behalf. */
    boolean hasRunningProgram() {
        long ownId = ProcessHandle.current().pid();
        return programsByProcessId.keySet().stream().anyMatch(processId -> processId != ownId);
    }

    /**
     * Returns those of {@code statusesByPath} whose times count.
     *
     * @param isOnlyPassed holds for a directory that the command may have examined only to reach
     *     another path
     */
    List<Path> selectPaths(Map<Path, FileStatus> statusesByPath, Predicate<Path> isOnlyPassed) {
        Set<Path> paths = new HashSet<>(timedFiles);
        programsByProcessId.values().forEach(program -> program.addTimedFiles(paths));
        paths.removeAll(executedFiles);
        Set<Path> comparedPaths = new HashSet<>(comparedDirectories);
        programsByProcessId
                .values()
                .forEach(program -> program.addComparedDirectories(comparedPaths));
        // An interpreter examines and lists each directory in which it looks for modules.
        comparedPaths.removeAll(listedDirectories);
        return statusesByPath.entrySet().stream()
                .filter(
                        entry -> {
                            Path path = entry.getKey();
                            FileStatus status = entry.getValue();
                            // The loader of an archiver examines the directories of its search.
                            if (archivedPaths.contains(path)
                                    && (!status.isDirectory()
                                            || listedDirectories.contains(path))) {
                                return true;
                            }
                            return paths.contains(path)
                                    && (status.isRegularFile() || !isSoftware(path))
                                    && (!status.isDirectory()
                                            || comparedPaths.contains(path)
                                            || isNamedDataDirectory(path)
                                            || isTimed(path, isOnlyPassed));
                        })
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isNamedDataDirectory(Path directory) {
        return (namedDirectories.contains(directory)
                        || (shellDirectories.contains(directory)
                                && !listedDirectories.contains(directory)))
                && dataDirectories.contains(directory)
                && !softwareDirectories.contains(directory)
                && !workingDirectories.contains(directory);
    }

    /** A command can choose among the entries of a listing by their times, and then enter one. */
    private boolean isTimed(Path directory, Predicate<Path> isOnlyPassed) {
        return listedDirectories.contains(directory.getParent())
                ? !softwareDirectories.contains(directory)
                : !listedDirectories.contains(directory) && !isOnlyPassed.test(directory);
    }

    private Program getProgram(int threadId) throws IOException {
        Program program = programsByThreadId.get(threadId);
        if (program == null) {
            Path directory = Path.of("/proc/" + threadId);
            String status = "\n" + Files.readString(directory.resolve("status"), ISO_8859_1);
            program =
                    programsByProcessId.computeIfAbsent(
                            Integer.parseInt(findField(status, "Tgid")),
                            _ -> new Program(threadId, findField(status, "Name")));
            programsByThreadId.put(threadId, program);
            hasUsedClock |= program.name.equals(CLOCK_PROGRAM_NAME);
        }
        return program;
    }

    private static String findField(String status, String name) {
        String label = "\n" + name + ":\t";
        int index = status.indexOf(label) + label.length();
        return status.substring(index, status.indexOf('\n', index));
    }
}
