package io.spotline.execution.loader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spotline.api.Job;
import io.spotline.execution.JobFrames;
import io.spotline.execution.external.ExternalReads;
import io.spotline.execution.external.ReadProbes;
import io.spotline.execution.jvm.EngineLibraries;
import io.spotline.execution.jvm.GlobalStateProbe;
import io.spotline.execution.jvm.InitializerProbe;
import io.spotline.execution.jvm.JvmWideCalls;
import io.spotline.execution.jvm.ReflectionGuard;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;

/**
 * Shows a job the JDK, the Spotline libraries for jobs, and its own jar. The engine's dependencies
 * are hidden, so a job can bundle other versions of them.
 */
public final class JobClassLoader extends URLClassLoader
        implements ReflectionGuard.Listener,
                ReadProbes.Loader,
                InitializerProbe.Listener,
                GlobalStateProbe.Listener {
    static {
        registerAsParallelCapable();
    }

    /** A larger resource is streamed from the file, and verified after its use. */
    private static final int MAX_BUFFERED_RESOURCE_BYTES = 4 << 20;

    /** Names of the JDK's methods that reveal the path of a class's jar. */
    private static final List<String> JAR_PATH_GETTERS = List.of("getCodeSource", "getURLs");

    private final JobJar jar;
    private final CodeSource codeSource;
    private final Consumer<String> jvmWideCallListener;
    private volatile ExternalReads externalReads;
    private volatile boolean observesReads;
    private volatile boolean mayChangeJvm;
    private volatile boolean observesGlobalState;
    private volatile boolean hasGlobalStateCall;
    private volatile @Nullable InitializedClasses initializedClasses;

    /**
     * Throws for an unreadable jar, which the superclass would report as a missing class.
     *
     * @param jvmWideCallListener see {@link JobLoader#loadSubmittedJob}
     */
    public JobClassLoader(Path jarFile, Consumer<String> jvmWideCallListener) throws IOException {
        super(
                JobFrames.createLoaderName(),
                new URL[] {jarFile.toUri().toURL()},
                getPlatformClassLoader());
        this.jvmWideCallListener = jvmWideCallListener;
        codeSource = new CodeSource(getURLs()[0], (CodeSigner[]) null);
        externalReads = new ExternalReads(codeSource.getLocation(), "", _ -> false);
        jar = new JobJar(jarFile);
    }

    /** Call before the first class is loaded. */
    public void observeReads(String jarSha256, Predicate<String> isOwnClass) {
        externalReads = new ExternalReads(codeSource.getLocation(), jarSha256, isOwnClass);
        observesReads = true;
    }

    /** Call before the first class is loaded. */
    public void observeInitializers() {
        initializedClasses = new InitializedClasses();
    }

    /** Call before the first class is loaded. */
    public void observeGlobalState() {
        observesGlobalState = true;
    }

    @Override
    public void recordGlobalStateCall() {
        hasGlobalStateCall = true;
    }

    /** Returns whether the job can have left a value in the JDK or in a logging library so far. */
    public boolean hasGlobalStateCall() {
        return hasGlobalStateCall;
    }

    @Override
    public void recordInitializer(Class<?> type) {
        Objects.requireNonNull(initializedClasses).recordInitializer(type);
    }

    /**
     * Returns the jar's classes that can have static state so far; empty unless all have been
     * observed.
     */
    public Optional<List<Class<?>>> listInitializedClasses() {
        return Optional.ofNullable(initializedClasses).flatMap(InitializedClasses::listClasses);
    }

    @Override
    public ExternalReads getExternalReads() {
        return externalReads;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.startsWith("io.spotline.api.")
                || name.startsWith("io.spotline.genomics.")
                || name.equals(ReflectionGuard.class.getName())
                || name.equals(InitializerProbe.class.getName())
                || name.equals(GlobalStateProbe.class.getName())
                || name.equals(ReadProbes.class.getName())) {
            return Job.class.getClassLoader().loadClass(name);
        }
        String entryName = name.replace('.', '/') + ".class";
        InitializedClasses observer = initializedClasses;
        ZipEntry entry = jar.findEntry(entryName);
        if (entry == null) {
            if (super.findResource(entryName) != null) {
                announceJvmWideCall(
                        name + " is on the manifest's Class-Path, which is not examined");
                externalReads.recordUnobservedClass(name);
                recordGlobalStateCall();
                if (observer != null) {
                    observer.recordUnobservedClass();
                }
            }
            return super.findClass(name);
        }
        byte[] original = jar.readEntry(entry);
        JvmWideCalls.findCall(original)
                .ifPresent(call -> announceJvmWideCall(name + " refers to " + call));

        byte[] classFile =
                mayChangeJvm && !observesGlobalState ? original : guardReflection(name, original);
        if (observesGlobalState) {
            classFile = probeGlobalState(classFile);
        }
        if (JAR_PATH_GETTERS.stream().anyMatch(new String(classFile, ISO_8859_1)::contains)) {
            jar.requireFileChecks();
        }
        if (observesReads) {
            classFile = externalReads.observeClass(name, classFile);
        }
        definePackageOf(name);
        if (observer != null) {
            classFile = observer.observeClass(name, classFile);
        }
        Class<?> type = defineClass(name, classFile, 0, classFile.length, codeSource);
        if (observer != null) {
            observer.recordDefinition(type);
        }
        return type;
    }

    private byte[] guardReflection(String className, byte[] classFile) {
        Optional<byte[]> guarded = ReflectionGuard.insertChecks(classFile);
        if (guarded.isEmpty()) {
            announceJvmWideCall("the reflective calls of " + className + " cannot be checked");
            recordGlobalStateCall();
        }
        return guarded.orElse(classFile);
    }

    private byte[] probeGlobalState(byte[] classFile) {
        Optional<byte[]> probed = GlobalStateProbe.insertProbes(classFile);
        if (probed.isEmpty()) {
            recordGlobalStateCall();
        }
        return probed.orElse(classFile);
    }

    @Override
    public void announceJvmWideCall(String description) {
        if (!mayChangeJvm) {
            jvmWideCallListener.accept(description);
            EngineLibraries.hideLibdeflate();
            mayChangeJvm = true;
        }
    }

    private void definePackageOf(String className) {
        String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
        Manifest manifest = jar.getManifest();
        synchronized (jar) {
            if (manifest != null && !name.isEmpty() && getDefinedPackage(name) == null) {
                definePackage(name, manifest, codeSource.getLocation());
            }
        }
    }

    @Override
    protected @Nullable String findLibrary(String name) {
        if (EngineLibraries.isEngineLibrary(name)) {
            throw new UnsatisfiedLinkError(
                    "the installation's library " + name + " is not available to jobs");
        }
        return null;
    }

    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
        ZipEntry entry = jar.findEntry(name);
        return entry == null
                        || entry.getSize() > MAX_BUFFERED_RESOURCE_BYTES
                        || getParent().getResource(name) != null
                ? super.getResourceAsStream(name)
                : new ByteArrayInputStream(jar.readEntry(entry));
    }

    @Override
    public @Nullable URL findResource(String name) {
        prepareUrl(name);
        return super.findResource(name);
    }

    @Override
    public Enumeration<URL> findResources(String name) throws IOException {
        prepareUrl(name);
        return super.findResources(name);
    }

    /** The JDK opens a resource's URL by the jar's path, and verifies nothing. */
    private void prepareUrl(String name) {
        if (jar.findEntry(name) != null) {
            jar.requireFileChecks();
        }
    }

    /** See {@link LoadedJob#findJarDamage}. */
    public Optional<IOException> findJarDamage() {
        return jar.findDamage();
    }

    public void closeJar() {
        try (jar) {
            close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
