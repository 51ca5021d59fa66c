package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.StageGraph;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.spi.ToolProvider;

/** Compiles a job with a library, after replacing each EDIT in its source. */
final class EditedJobs {
    private static final String SOURCE =
            """
            package org.example;

            import com.vendor.library.Library.Mapper;
            import io.spotline.api.*;
            import java.io.*;
            import java.nio.ByteBuffer;
            import java.nio.file.*;
            import java.text.*;
            import java.time.*;
            import java.time.format.*;
            import java.util.*;
            import java.util.concurrent.*;
            import java.util.function.*;

            public class Edited implements Job {
                MEMBERS
                public void define(Pipeline pipeline) {
                    DEFINITION
                }
                static <T> T callUnchecked(Callable<T> action) {
                    try { return action.call(); } catch (Exception e) { throw new RuntimeException(e); }
                }
            }
            """;
    private static final String LIBRARY_SOURCE =
            """
            package com.vendor.library;

            public class Library {
                public static long setting;
                public static long getValue() { return setting + EDIT; }
                public static Object callback;
                public static class Mapper {
                    final Object cache = new java.lang.ref.SoftReference<>(null);
                    public Object option;
                    public Mapper(Object option) { this.option = option; }
                }
                public static String readFile(String name) throws Exception { return java.nio.file.Files.readString(java.nio.file.Path.of(name)); }
                public static Object callByName(String name) throws Exception { return Class.forName(name).getMethod("getValue").invoke(null); }
                public static void setOption(String value) { java.security.Security.setProperty("edited.value", value); }
                public static String describeObject(Object value) { return "" + value; }
                public static long getLinkedValue() { return Jama.Maths.getValue(); }
            }
            """;

    /** A dependency of the library, whose package counts as the job's own. */
    private static final String DEPENDENCY_SOURCE =
            """
            package Jama;

            public class Maths { public static long getValue() { return Constants.getValue(); } }
            class Constants { static long getValue() { return EDIT; } }
            """;

    private static final String LOGGER_SOURCE =
            """
            package org.slf4j;

            class NamedLogger { String name; }
            public class Logger extends NamedLogger {
                Logger(Class<?> type) { name = type.getName(); }
                public String getName() { return name; }
                public void info(String message) {}
                public static String level;
                public static void setLevel(String value) { level = value; }
            }
            """;
    private static final String LOGGER_FACTORY_SOURCE =
            """
            package org.slf4j;

            public class LoggerFactory { public static Logger getLogger(Class<?> type) { return new Logger(type); } }
            """;

    private EditedJobs() {}

    static Path buildJar(Path directory, String members, String definition, String edit)
            throws Exception {
        Path classes = compileClasses(directory, members, definition, edit);
        Path jar = classes.resolveSibling("job.jar");
        runTool("jar", "-cf", jar, "-C", classes, ".");
        return jar;
    }

    /** Returns the directory of the class files. */
    static Path compileClasses(Path directory, String members, String definition, String edit)
            throws Exception {
        Path root = Files.createTempDirectory(directory, "build");
        Path classes = Files.createDirectory(root.resolve("classes"));
        String source = SOURCE.replace("MEMBERS", members).replace("DEFINITION", definition);
        boolean editsDependency = source.contains("getLinkedValue");
        String entryValue = source.contains("EDIT") || editsDependency ? "0" : edit;
        Files.writeString(classes.resolve("value.txt"), entryValue);
        runTool(
                "javac",
                "-proc:none",
                "-cp",
                Path.of(Job.class.getProtectionDomain().getCodeSource().getLocation().toURI()),
                "-d",
                classes,
                Files.writeString(root.resolve("Edited.java"), source.replace("EDIT", edit)),
                Files.writeString(
                        root.resolve("Log.java"),
                        "package com.vendor.logging; public record Log(String prefix) {}"),
                Files.writeString(
                        root.resolve("package-info.java"),
                        (source.contains("@interface Unit")
                                        ? "@Edited.Unit(%s) ".formatted(edit)
                                        : "")
                                + "package org.example;"),
                Files.writeString(
                        root.resolve("Maths.java"),
                        DEPENDENCY_SOURCE.replace("EDIT", editsDependency ? edit : "0")),
                Files.writeString(root.resolve("Logger.java"), LOGGER_SOURCE),
                Files.writeString(root.resolve("LoggerFactory.java"), LOGGER_FACTORY_SOURCE),
                Files.writeString(
                        Files.createDirectory(root.resolve("log4j")).resolve("Logger.java"),
                        convertToLog4j(LOGGER_SOURCE)),
                Files.writeString(
                        root.resolve("LogManager.java"), convertToLog4j(LOGGER_FACTORY_SOURCE)),
                Files.writeString(
                        root.resolve("Library.java"), LIBRARY_SOURCE.replace("EDIT", entryValue)));
        return classes;
    }

    static String convertToLog4j(String source) {
        return source.replace("org.slf4j", "org.apache.logging.log4j")
                .replace("LoggerFactory", "LogManager");
    }

    static void runTool(String name, Object... arguments) {
        String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words))
                .isZero();
    }

    /** Returns the graph of the job in {@code jar}, as for a submission with a cache. */
    static StageGraph identifyBranches(Path jar) throws Exception {
        try (ObjectStore store = ObjectStores.createDefault();
                LoadedJob job =
                        JobLoader.loadJob(
                                jar,
                                "org.example.Edited",
                                new DefinitionContext.Client(Map.of(), store, true))) {
            return job.getStageGraph();
        }
    }
}
