package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.text.SimpleDateFormat;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import javax.management.modelmbean.ModelMBeanInfoSupport;
import javax.management.modelmbean.ModelMBeanOperationInfo;
import javax.management.modelmbean.RequiredModelMBean;

/**
 * Performs an {@code action} on the JVM, and writes what it sees of the JVM's state {@code count}
 * times. Each task first waits until the file {@code gate} is absent, if that argument is given.
 */
public final class JvmStateJob implements Job {
    public static final String DEFAULT_LINE = "01 Jan 00:00 1,234.5 UTF-8 null";
    public static final String CHANGED_LINE = "01 Jan. 09:00 1.234,5 UTF-8 changed";
    private static final String PROPERTY = "job.setting";

    public enum Action {
        NONE,
        CHANGE_IN_DEFINE,
        CHANGE_IN_TASK_AND_RESTORE,
        CHANGE_FIELD_AND_RESTORE,
        CHANGE_BY_REFLECTION,
        CHANGE_BY_REFLECTION_AND_WAIT,
        CHANGE_BY_REFLECTION_AND_RESTORE,
        /** Slow instead of waiting while the gate exists, and followed by a shuffle. */
        SHUFFLE_SLOWLY,
        LOAD_LIBRARY,
        LOAD_LIBDEFLATE,
        LIST_DRIVERS,
        READ_WEBHOOK_URL,
        FIND_PROVIDER_IN_COMMON_POOL,
        KILL_IN_INITIALIZER,
        FILL_HEAP,
        ALLOCATE
    }

    @Override
    public void define(Pipeline pipeline) {
        Action action = Action.valueOf(pipeline.getArgument("action"));
        Path control = Path.of(pipeline.getArgument("control"));
        boolean isWorker = System.getenv("SPOTLINE_SUPERVISOR_PID") != null;
        if (action == Action.CHANGE_IN_DEFINE && isWorker) {
            Settings.changeSettings();
        } else if (action == Action.KILL_IN_INITIALIZER && isWorker) {
            Runtime.getRuntime().halt(137);
        }
        Path gate = control.resolve("gate-" + action);
        Dataset<String> lines =
                pipeline.range(Long.parseLong(pipeline.getArgument("count")))
                        .map(
                                String.class,
                                _ -> {
                                    control.resolve("started-" + action).toFile().mkdir();
                                    if (action != Action.SHUFFLE_SLOWLY) {
                                        waitUntilAbsent(gate);
                                    } else if (Files.exists(gate)) {
                                        LockSupport.parkNanos(50_000_000);
                                    }
                                    try {
                                        return performAction(action, control);
                                    } catch (Exception e) {
                                        throw new IllegalStateException(e);
                                    }
                                });
        (action == Action.SHUFFLE_SLOWLY ? lines.repartition() : lines)
                .writeText("lines", line -> line);
    }

    private static void waitUntilAbsent(Path gate) {
        while (Files.exists(gate) && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(10_000_000);
        }
    }

    /** The JDK calls the setter, so only the comparison of the settings detects the change. */
    private static void changeLocaleByReflection() throws Exception {
        Method setter = Locale.class.getMethod("setDefault", Locale.Category.class, Locale.class);
        ModelMBeanOperationInfo[] operations = {new ModelMBeanOperationInfo("", setter)};
        RequiredModelMBean bean =
                new RequiredModelMBean(
                        new ModelMBeanInfoSupport(
                                Locale.class.getName(), "", null, null, operations, null));
        bean.setManagedResource(Locale.ROOT, "ObjectReference");
        bean.invoke(
                setter.getName(),
                new Object[] {Locale.Category.FORMAT, Locale.GERMANY},
                new String[] {Locale.Category.class.getName(), Locale.class.getName()});
    }

    private static String formatWithChangedField() throws ReflectiveOperationException {
        Field field = Locale.class.getDeclaredField("defaultFormatLocale");
        field.setAccessible(true);
        Object previous = field.get(null);
        field.set(null, Locale.GERMANY);
        try {
            return String.format("%.1f", 1.5);
        } finally {
            field.set(null, previous);
        }
    }

    private static String performAction(Action action, Path control) throws Exception {
        switch (action) {
            case NONE, SHUFFLE_SLOWLY, CHANGE_IN_DEFINE, KILL_IN_INITIALIZER -> {}
            case CHANGE_IN_TASK_AND_RESTORE -> {
                return Settings.describeChangedState();
            }
            case CHANGE_FIELD_AND_RESTORE -> {
                return formatWithChangedField();
            }
            case CHANGE_BY_REFLECTION -> changeLocaleByReflection();
            case CHANGE_BY_REFLECTION_AND_WAIT -> {
                changeLocaleByReflection();
                waitUntilAbsent(control.resolve("gate-" + Action.SHUFFLE_SLOWLY));
            }
            case CHANGE_BY_REFLECTION_AND_RESTORE -> {
                return ReflectiveSettings.describeChangedState();
            }
            case LOAD_LIBRARY -> Libraries.loadLibrary(control.resolve("library.so"));
            case LOAD_LIBDEFLATE -> Libraries.loadLibdeflate();
            case READ_WEBHOOK_URL -> {
                return "url=" + System.getenv("SPOTLINE_WEBHOOK_URL");
            }
            case LIST_DRIVERS -> {
                return Drivers.countDrivers() + " drivers";
            }
            case FIND_PROVIDER_IN_COMMON_POOL -> {
                CompletableFuture<Long> count = new CompletableFuture<>();
                CompletableFuture.runAsync(
                                () ->
                                        count.complete(
                                                ServiceLoader.load(Job.class).stream().count()))
                        .join();
                return count.join() + " providers";
            }
            case FILL_HEAP -> Cache.fillHeap();
            case ALLOCATE -> Cache.allocateMemory();
        }
        return describeState();
    }

    @SuppressWarnings({"JavaUtilDate", "DefaultLocale"})
    private static String describeState() {
        return "%s %,.1f %s %s"
                .formatted(
                        new SimpleDateFormat("dd MMM HH:mm").format(Date.from(Instant.EPOCH)),
                        1234.5,
                        Charset.defaultCharset(),
                        System.getProperty(PROPERTY));
    }

    /** Only a job that loads this class refers to the setters. */
    private static final class Settings {
        static void changeSettings() {
            Locale.setDefault(Locale.GERMANY);
            TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
            System.setProperty(PROPERTY, "changed");
        }

        static synchronized String describeChangedState() {
            Locale locale = Locale.getDefault();
            TimeZone timeZone = TimeZone.getDefault();
            changeSettings();
            LockSupport.parkNanos(200_000_000);
            String state = describeState();
            Locale.setDefault(locale);
            TimeZone.setDefault(timeZone);
            System.clearProperty(PROPERTY);
            return state;
        }
    }

    private static final class ReflectiveSettings {
        static synchronized String describeChangedState() throws ReflectiveOperationException {
            Method setter = Locale.class.getMethod(String.join("", "set", "Default"), Locale.class);
            Locale locale = Locale.getDefault();
            setter.invoke(null, Locale.GERMANY);
            String state = describeState();
            setter.invoke(null, locale);
            return state;
        }
    }

    @SuppressWarnings("restricted")
    private static final class Libraries {
        static void loadLibrary(Path file) {
            System.load(file.toString());
        }

        /** As the copy of jlibdeflate in htsjdk does, before it extracts its own file. */
        static void loadLibdeflate() {
            String directory = System.getProperty("jlibdeflate.library.path");
            if (directory != null) {
                System.load(directory + "/libjlibdeflate.so");
            }
        }
    }

    private static final class Drivers {
        static long countDrivers() {
            return DriverManager.drivers().count();
        }
    }

    private static final class Cache {
        private static final int MIB = 1 << 20;
        private static final List<byte[]> BLOCKS = new ArrayList<>();

        static void fillHeap() {
            synchronized (BLOCKS) {
                while (BLOCKS.size() < Runtime.getRuntime().maxMemory() / MIB * 3 / 4) {
                    BLOCKS.add(new byte[MIB - 64]);
                }
            }
        }

        static void allocateMemory() {
            synchronized (BLOCKS) {
                BLOCKS.add(new byte[(int) (Runtime.getRuntime().maxMemory() / 3)]);
                BLOCKS.clear();
            }
        }
    }
}
