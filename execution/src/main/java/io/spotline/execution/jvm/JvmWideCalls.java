package io.spotline.execution.jvm;

import static java.util.Map.entry;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Recognizes the JDK's methods that change the whole JVM, or fill a registry once per JVM. */
public final class JvmWideCalls {
    private static final Map<String, String> METHOD_PATTERNS_BY_CLASS =
            Map.ofEntries(
                    entry("java/beans/PropertyEditorManager", "registerEditor|set.*"),
                    entry("java/io/ObjectInputFilter$Config", "set.*"),
                    entry("java/lang/Runtime", "load|loadLibrary"),
                    entry("java/lang/System", "set.*|clearProperty|load|loadLibrary"),
                    entry("java/lang/foreign/SymbolLookup", "libraryLookup"),
                    entry("java/lang/management/ManagementFactory", "getPlatformMBeanServer"),
                    entry("java/net/Authenticator", "setDefault"),
                    entry("java/net/CookieHandler", "setDefault"),
                    entry("java/net/HttpURLConnection", "setFollowRedirects"),
                    entry("java/net/ProxySelector", "setDefault"),
                    entry("java/net/ResponseCache", "setDefault"),
                    entry("java/net/URL", "setURLStreamHandlerFactory"),
                    // The classes of such a loader are not examined.
                    entry("java/net/URLClassLoader", "<init>|newInstance"),
                    entry("java/net/URLConnection", "setContentHandlerFactory|setFileNameMap"),
                    entry("java/security/Security", "(add|insert|remove)Provider.*|setProperty"),
                    entry("java/sql/DriverManager", ".*"),
                    entry("java/time/zone/ZoneRulesProvider", "registerProvider"),
                    entry("java/util/Locale", "setDefault"),
                    entry("java/util/SimpleTimeZone", "setDefault"),
                    entry("java/util/TimeZone", "setDefault"),
                    entry("javax/imageio/ImageIO", ".*"),
                    entry("javax/imageio/spi/IIORegistry", "getDefaultInstance"),
                    entry("javax/naming/spi/NamingManager", "set.*"),
                    entry("javax/net/ssl/HttpsURLConnection", "setDefault.*"),
                    entry("javax/net/ssl/SSLContext", "setDefault"),
                    entry("javax/security/auth/login/Configuration", "setConfiguration"));

    private JvmWideCalls() {}

    /** Returns the first such method that {@code classFile} refers to, as {@code Class.method}. */
    public static Optional<String> findCall(byte[] classFile) {
        try {
            for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
                if (entry instanceof MemberRefEntry member) {
                    String className = member.owner().asInternalName();
                    String pattern = METHOD_PATTERNS_BY_CLASS.get(className);
                    if (pattern != null && Pattern.matches(pattern, member.name().stringValue())) {
                        return Optional.of(
                                className.replace('/', '.') + "." + member.name().stringValue());
                    }
                }
            }
        } catch (IllegalArgumentException _) {
            // The JVM refuses a malformed class file, with a better message.
        }
        return Optional.empty();
    }
}
