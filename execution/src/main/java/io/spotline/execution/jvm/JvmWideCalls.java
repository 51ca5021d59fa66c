package io.spotline.execution.jvm;

import static java.util.Map.entry;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Recognizes the JDK's methods that change the whole JVM, or fill a registry once per JVM. */
public final class JvmWideCalls {
    private static final String SET_ACCESSIBLE_PATTERN = "setAccessible|trySetAccessible";
    private static final Map<String, Pattern> METHOD_PATTERNS_BY_CLASS =
            Map.ofEntries(
                    // These call a method that their arguments name.
                    createEntry("java.beans.EventHandler", "<init>|create"),
                    createEntry("java.beans.Expression", "<init>"),
                    createEntry("java.beans.Statement", "<init>"),
                    createEntry("java.beans.XMLDecoder", "<init>"),
                    createEntry("java.beans.PropertyEditorManager", "registerEditor|set.*"),
                    createEntry("java.io.ObjectInputFilter$Config", "set.*"),
                    createEntry("java.lang.Runtime", "load|loadLibrary"),
                    createEntry(
                            "java.lang.System",
                            "set(Property|In|Out|Err)|[gs]etProperties|clearProperty|load|loadLibrary"),
                    createEntry("java.lang.foreign.SymbolLookup", "libraryLookup"),
                    createEntry("java.lang.management.ManagementFactory", "getPlatformMBeanServer"),
                    createEntry("java.net.Authenticator", "setDefault"),
                    createEntry("java.net.CookieHandler", "setDefault"),
                    createEntry("java.net.HttpURLConnection", "setFollowRedirects"),
                    createEntry("java.net.ProxySelector", "setDefault"),
                    createEntry("java.net.ResponseCache", "setDefault"),
                    createEntry("java.net.URL", "setURLStreamHandlerFactory"),
                    // The classes of such a loader are not examined.
                    createEntry("java.net.URLClassLoader", "<init>|newInstance"),
                    createEntry(
                            "java.net.URLConnection", "setContentHandlerFactory|setFileNameMap"),
                    createEntry(
                            "java.security.Security", "(add|insert|remove)Provider.*|setProperty"),
                    createEntry("java.sql.DriverManager", "\\w+"),
                    createEntry("java.time.zone.ZoneRulesProvider", "registerProvider"),
                    createEntry("java.util.Locale", "setDefault"),
                    createEntry("java.util.TimeZone", "setDefault"),
                    createEntry("javax.imageio.ImageIO", "\\w+"),
                    createEntry("javax.imageio.spi.IIORegistry", "getDefaultInstance"),
                    createEntry("javax.naming.spi.NamingManager", "set.*"),
                    createEntry("javax.net.ssl.HttpsURLConnection", "setDefault.*"),
                    createEntry("javax.net.ssl.SSLContext", "setDefault"),
                    createEntry("javax.security.auth.login.Configuration", "setConfiguration"));

    /** {@link ReflectionGuard} checks the target of each of these. */
    private static final Map<String, Pattern> REFLECTION_PATTERNS_BY_CLASS =
            Map.of(
                    "java.lang.reflect.Method",
                    Pattern.compile("invoke"),
                    "java.lang.reflect.Constructor",
                    Pattern.compile("newInstance"),
                    "java.lang.invoke.MethodHandles$Lookup",
                    Pattern.compile(
                            "bind|find(Static|Virtual|Special|Constructor)|unreflect(Special|Constructor)?"));

    /** These give access to a private member, which {@link ReflectionGuard} also checks. */
    private static final Map<String, Pattern> ACCESS_PATTERNS_BY_CLASS =
            Map.ofEntries(
                    createEntry("java.lang.reflect.AccessibleObject", SET_ACCESSIBLE_PATTERN),
                    createEntry("java.lang.reflect.Executable", SET_ACCESSIBLE_PATTERN),
                    createEntry("java.lang.reflect.Constructor", SET_ACCESSIBLE_PATTERN),
                    createEntry("java.lang.reflect.Method", SET_ACCESSIBLE_PATTERN),
                    createEntry("java.lang.reflect.Field", SET_ACCESSIBLE_PATTERN),
                    createEntry("java.lang.invoke.MethodHandles", "privateLookupIn"),
                    createEntry("sun.misc.Unsafe", "objectFieldOffset|staticField(Base|Offset)"));

    private JvmWideCalls() {}

    private static Map.Entry<String, Pattern> createEntry(String className, String methodPattern) {
        return Map.entry(className, Pattern.compile(methodPattern));
    }

    /**
     * Returns the first such method that {@code classFile} refers to, as {@code Class.method}, or
     * the first use of reflection that {@link ReflectionGuard} cannot check.
     */
    public static Optional<String> findCall(byte[] classFile) {
        try {
            for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
                if (entry instanceof MemberRefEntry member && isJvmWide(member)) {
                    return Optional.of(describeMember(member));
                } else if (entry instanceof MethodHandleEntry handle
                        && isReflection(handle.reference())) {
                    return Optional.of(describeMember(handle.reference()));
                }
            }
        } catch (IllegalArgumentException _) {
            // The JVM refuses a malformed class file, with a better message.
        }
        return Optional.empty();
    }

    static boolean isReflection(MemberRefEntry member) {
        return isReflection(getClassName(member), member.name().stringValue());
    }

    static boolean isPrivateAccess(MemberRefEntry member) {
        return matchesMethod(
                ACCESS_PATTERNS_BY_CLASS, getClassName(member), member.name().stringValue());
    }

    static boolean isJvmWideOrReflection(String className, String methodName) {
        return isJvmWide(className, methodName) || isReflection(className, methodName);
    }

    private static boolean isReflection(String className, String methodName) {
        return matchesMethod(REFLECTION_PATTERNS_BY_CLASS, className, methodName)
                || matchesMethod(ACCESS_PATTERNS_BY_CLASS, className, methodName);
    }

    private static boolean isJvmWide(MemberRefEntry member) {
        // A call can name any subclass of TimeZone as the method's owner.
        return isJvmWide(getClassName(member), member.name().stringValue())
                || (member.name().equalsString("setDefault")
                        && member.type().equalsString("(Ljava/util/TimeZone;)V"));
    }

    static boolean isJvmWide(String className, String methodName) {
        // Such a class is not examined. A class loader names itself as the owner of the method.
        return methodName.equals("defineClass")
                || methodName.startsWith("defineHiddenClass")
                || matchesMethod(METHOD_PATTERNS_BY_CLASS, className, methodName);
    }

    private static boolean matchesMethod(
            Map<String, Pattern> patternsByClass, String className, String methodName) {
        Pattern pattern = patternsByClass.get(className);
        return pattern != null && pattern.matcher(methodName).matches();
    }

    static String getClassName(MemberRefEntry member) {
        return member.owner().asInternalName().replace('/', '.');
    }

    private static String describeMember(MemberRefEntry member) {
        return getClassName(member) + "." + member.name().stringValue();
    }
}
