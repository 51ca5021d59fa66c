package io.spotline.coordinator.upgrade;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;

/**
 * The methods and fields that any class of a jar refers to. Reflection and service loaders can
 * reach every class, so no call graph narrows them.
 */
final class JarReferences {
    private record Member(String className, String name) {}

    private final Set<Member> members = new HashSet<>();

    /** The classes in class literals and strings, whose members reflection can reach. */
    private final Set<String> reflectedClassNames = new HashSet<>();

    private boolean hasUnknownCode;

    private JarReferences() {}

    /** Returns references that include every member. */
    static JarReferences createUnknown() {
        JarReferences references = new JarReferences();
        references.hasUnknownCode = true;
        return references;
    }

    static JarReferences scanJar(Path file) throws IOException {
        JarReferences references = new JarReferences();
        try (JarFile jar = new JarFile(file.toFile(), /* verify= */ false)) {
            Manifest manifest = jar.getManifest();
            String classPath =
                    manifest == null
                            ? null
                            : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
            references.hasUnknownCode = classPath != null && !classPath.isBlank();
            for (JarEntry entry : Collections.list(jar.entries())) {
                references.hasUnknownCode |= entry.getName().endsWith(".jar");
                if (entry.getName().endsWith(".class")) {
                    try (InputStream input = jar.getInputStream(entry)) {
                        references.addClass(ClassFile.of().parse(input.readAllBytes()));
                    } catch (IllegalArgumentException _) {
                        // The JVM refuses a malformed class file too, so it never runs.
                    }
                }
            }
        }
        return references;
    }

    private void addClass(ClassModel model) {
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof MemberRefEntry member) {
                members.add(
                        new Member(member.owner().asInternalName(), member.name().stringValue()));
            } else if (entry instanceof StringEntry text) {
                reflectedClassNames.add(text.stringValue().replace('.', '/'));
            }
        }
        model.methods().stream()
                .flatMap(method -> method.code().stream())
                .flatMap(CodeModel::elementStream)
                .forEach(
                        element -> {
                            if (element instanceof LoadConstantInstruction load
                                    && load.constantEntry() instanceof ClassEntry literal) {
                                reflectedClassNames.add(literal.asInternalName());
                            }
                        });
    }

    /**
     * Returns whether the code may use a member whose whole name matches {@code namePattern}.
     *
     * @param owner a class such as {@code java/lang/Math}; a package with its subpackages, such as
     *     {@code java/awt/}; or empty for any class. Only a class counts as reached by reflection.
     */
    boolean refersTo(String owner, String namePattern) {
        boolean isPrefix = owner.isEmpty() || owner.endsWith("/");
        Pattern names = Pattern.compile(namePattern);
        return hasUnknownCode
                || (!isPrefix && reflectedClassNames.contains(owner))
                || members.stream()
                        .filter(
                                member ->
                                        isPrefix
                                                ? member.className().startsWith(owner)
                                                : member.className().equals(owner))
                        .anyMatch(member -> names.matcher(member.name()).matches());
    }
}
