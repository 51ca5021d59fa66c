package io.spotline.execution.external;

import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * What a method of the JDK reads besides its arguments. The first constant applies whose pattern
 * matches the start of {@code class.method(descriptor)}, with the class's internal name.
 */
public enum ReadKind {
    VARIABLE("java/lang/System\\.getenv\\(L"),
    PROPERTY(
            "java/lang/(System\\.getProperty|Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean)\\("),
    FILE_TYPE(
            "java/io/File\\.(exists|isFile|isDirectory)\\(",
            "java/nio/file/Files\\.(exists|notExists|isRegularFile|isDirectory)\\("),
    FILE_CONTENT(
            "java/io/File\\.(length|canRead)\\(",
            "java/io/(FileInputStream|FileReader|RandomAccessFile)\\.<init>",
            "java/nio/file/Files\\.(readAll\\w+|readString|lines|size|isReadable|new(InputStream|BufferedReader|ByteChannel))\\(",
            "java/nio/channels/(Asynchronous)?FileChannel\\.open",
            "java/util/(zip/ZipFile|jar/JarFile)\\.<init>",
            "java/util/Scanner\\.<init>\\(Ljava/(io/File|nio/file/Path);"),
    URL("java/net/URL\\.(open|getContent)", "javax/[^(]*\\([^)]*Ljava/net/URL;"),
    /** Selects, at run time, a method that can be of any kind. */
    REFLECTION(
            "java/lang/reflect/(Method\\.invoke|Constructor\\.newInstance)",
            "java/lang/invoke/MethodHandles\\$Lookup\\.(find(Static|Virtual|Constructor)|unreflect(Constructor)?)\\("),
    /** Gets a class by the name among its arguments. */
    CLASS_NAME(
            "java/lang/Class\\.forName\\(",
            "java/lang/invoke/MethodHandles\\$Lookup\\.findClass\\(",
            "[^.]*\\.loadClass\\(Ljava/lang/String;"),
    /** Gets classes by names that are not among its arguments. */
    CLASS_NAMES(
            "java/io/ObjectInput(Stream)?\\.read(Object|Unshared)\\(",
            "java/beans/(XMLDecoder\\.readObject|Beans\\.instantiate)\\("),
    /** Only computes a path, or writes a file. */
    PATH_OR_WRITE(
            "java/io/File\\.(<init>|get(Name|Parent|Path|Absolute|Class)|isAbsolute|to[A-Z]|equals|hashCode|compareTo|deleteOnExit)",
            "java/nio/file/Path\\.(?!toRealPath|register)",
            "java/nio/file/PathMatcher\\.",
            "java/io/(FileOutputStream|FileWriter|PrintStream|PrintWriter)\\.<init>",
            "java/nio/file/Files\\.(write|writeString|newOutputStream|newBufferedWriter|createFile|createDirector\\w+|delete)\\("),
    /** Can reach a server, whose answers have no digest. */
    NETWORK(
            "java/net/((Datagram|Multicast)?Socket\\.|http/HttpClient\\.(send|newWeb))",
            "java/nio/channels/(Asynchronous)?(Socket|Datagram)Channel\\.open",
            "java/(rmi/|sql/Driver(Manager\\.getConnection|\\.connect))",
            "javax/(sql/DataSource\\.|net/[\\w/]*SocketFactory\\.createSocket)"),
    /** Reads what has no digest, or runs code that is not examined. */
    UNRECORDED(
            "java/(io/File|nio/file/(Files|Path|spi/\\w+))\\.",
            "(javax?|jdk)/[^(]*\\([^)]*Ljava/(io/File|nio/file/Path);",
            "java/nio/file/FileSystems\\.newFileSystem",
            "java/lang/(ProcessBuilder\\.(start|environment)|Runtime\\.(exec|load)|System\\.(getenv|getProperties|load))",
            "java/lang/foreign/Linker\\.downcallHandle",
            "java/net/(ServerSocket\\.|InetAddress\\.get(All)?ByName|URLClassLoader\\.(<init>|newInstance))",
            "java/nio/channels/\\w*ServerSocketChannel\\.open",
            "java/util/prefs/",
            "javax/(naming/|tools/)",
            "(javax/xml/(parsers/\\w+\\.parse|transform/stream/StreamSource\\.<init>)|org/xml/sax/(XMLReader\\.parse|InputSource\\.<init>))\\(Ljava/lang/String;",
            "(javax|org)/xml/[\\w/]*Source\\.setSystemId",
            "javax/xml/validation/SchemaFactory\\.newSchema\\([)\\[]",
            "[^.]*\\.define(Hidden)?Class"),
    /** Parses a document that can refer to another. */
    XML(
            "(javax|org)/xml/[\\w/]*\\.(parse|createXML\\w*Reader|transform|new\\w+|validate|evaluate\\w*)\\([^)]*(Ljava/io/(InputStream|Reader)|Source);",
            "(javax/xml/parsers|org/xml/sax)/\\w*\\.set(Attribute|Property|Feature)\\("),
    NONE("");

    private static final Map<String, ReadKind> KINDS_BY_JDK_METHOD = new ConcurrentHashMap<>();

    private final Pattern pattern;

    ReadKind(String... patterns) {
        pattern = Pattern.compile(String.join("|", patterns));
    }

    /** {@code className} is a binary or an internal name. */
    public static ReadKind classifyMethod(String className, String methodName, String descriptor) {
        if (!(className.startsWith("java")
                || className.startsWith("jdk")
                || className.startsWith("xml", "org/".length())
                || methodName.startsWith("define")
                || methodName.equals("loadClass"))) {
            return NONE;
        }
        return KINDS_BY_JDK_METHOD.computeIfAbsent(
                className.replace('.', '/') + "." + methodName + descriptor,
                method ->
                        Arrays.stream(values())
                                .filter(kind -> kind.pattern.matcher(method).lookingAt())
                                .findFirst()
                                .orElseThrow());
    }

    static ReadKind classifyMember(MemberRefEntry member) {
        return member instanceof FieldRefEntry
                ? NONE
                : classifyMethod(
                        member.owner().asInternalName(),
                        member.name().stringValue(),
                        member.type().stringValue());
    }

    public boolean isRead() {
        return this != NONE && this != PATH_OR_WRITE;
    }
}
