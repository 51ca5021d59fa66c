package io.spotline.execution.jvm;

import static java.util.Map.entry;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the JDK's methods that change the whole JVM, or fill a registry once per JVM. */
public final class JvmWideCalls {
    private static final Map<String, String> METHOD_PATTERNS_BY_CLASS =
            Map.ofEntries(
                    entry("java/beans/PropertyEditorManager", "registerEditor|set.*"),
                    entry("java/io/ObjectInputFilter$Config", "set.*"),
                    entry("java/lang/Runtime", "load|loadLibrary"),
                    entry(
                            "java/lang/System",
                            "set(Property|Properties|In|Out|Err)|clearProperty|load|loadLibrary"),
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
                    entry("java/sql/DriverManager", "\\w+"),
                    entry("java/time/zone/ZoneRulesProvider", "registerProvider"),
                    entry("java/util/Locale", "setDefault"),
                    entry("java/util/SimpleTimeZone", "setDefault"),
                    entry("java/util/TimeZone", "setDefault"),
                    entry("javax/imageio/ImageIO", "\\w+"),
                    entry("javax/imageio/spi/IIORegistry", "getDefaultInstance"),
                    entry("javax/naming/spi/NamingManager", "set.*"),
                    entry("javax/net/ssl/HttpsURLConnection", "setDefault.*"),
                    entry("javax/net/ssl/SSLContext", "setDefault"),
                    entry("javax/security/auth/login/Configuration", "setConfiguration"));

    private static final Pattern PROPERTIES_MUTATOR =
            Pattern.compile("setProperty|clear|merge|(put|remove|replace|compute|load).*");

    private JvmWideCalls() {}

    /**
     * Returns the first such method that {@code classFile} refers to, as {@code Class.method}. That
     * includes a class that has the method's name as a string and names the method's class, as a
     * call by reflection does.
     */
    public static Optional<String> findCall(byte[] classFile) {
        List<MemberRefEntry> members = new ArrayList<>();
        List<String> strings = new ArrayList<>();
        List<String> classNames = new ArrayList<>();
        try {
            for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
                switch (entry) {
                    case MemberRefEntry member -> members.add(member);
                    case ClassEntry type -> classNames.add(type.asInternalName());
                    case StringEntry string -> {
                        strings.add(string.stringValue());
                        classNames.add(string.stringValue().replace('.', '/'));
                    }
                    default -> {}
                }
            }
            return findDirectCall(members)
                    .or(() -> findReflectiveCall(classNames, strings))
                    .map(call -> call.replace('/', '.'));
        } catch (IllegalArgumentException _) {
            // The JVM refuses a malformed class file, with a better message.
            return Optional.empty();
        }
    }

    private static Optional<String> findDirectCall(List<MemberRefEntry> members) {
        boolean getsProperties = false;
        boolean changesProperties = false;
        for (MemberRefEntry member : members) {
            String className = member.owner().asInternalName();
            String methodName = member.name().stringValue();
            String pattern = METHOD_PATTERNS_BY_CLASS.get(className);
            if (pattern != null && Pattern.matches(pattern, methodName)) {
                return Optional.of(className + "." + methodName);
            }
            getsProperties |=
                    className.equals("java/lang/System") && methodName.equals("getProperties");
            changesProperties |=
                    className.equals("java/util/Properties")
                            && PROPERTIES_MUTATOR.matcher(methodName).matches();
        }
        return getsProperties && changesProperties
                ? Optional.of("java/lang/System.getProperties")
                : Optional.empty();
    }

    private static Optional<String> findReflectiveCall(
            List<String> classNames, List<String> strings) {
        for (String className : classNames) {
            String pattern = METHOD_PATTERNS_BY_CLASS.get(className);
            if (pattern != null) {
                Matcher matcher = Pattern.compile(pattern).matcher("");
                for (String string : strings) {
                    // Most classes name System, and "load" is a common string.
                    if (!string.equals("load") && matcher.reset(string).matches()) {
                        return Optional.of(className + "." + string);
                    }
                }
            }
        }
        return Optional.empty();
    }
}
