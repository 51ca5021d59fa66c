package io.spotline.execution.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ClassSpecializerTest {
    private final ClassSpecializer specializer = new ClassSpecializer();

    @Test
    void definesOneClassPerCombinationOfArgumentClasses() {
        Supplier<String> first = specializer.createInstance(TextTemplate.class, 1);
        Supplier<String> second = specializer.createInstance(TextTemplate.class, 2);
        Supplier<String> third = specializer.createInstance(TextTemplate.class, "3");

        assertThat(List.of(first.get(), second.get(), third.get())).containsExactly("1", "2", "3");
        assertThat(first.getClass().isHidden()).isTrue();
        assertThat(first).hasSameClassAs(second).doesNotHaveSameClassAs(third);
    }

    @Test
    void instantiatesTheTemplateIfDisabled() {
        Object instance = ClassSpecializer.DISABLED.createInstance(TextTemplate.class, 1);

        assertThat(instance).isExactlyInstanceOf(TextTemplate.class);
    }

    @Test
    void throwsTheExceptionOfTheConstructor() {
        assertThatThrownBy(() -> specializer.createInstance(TextTemplate.class, (Object) null))
                .isInstanceOf(NullPointerException.class);
    }

    @Test
    void unloadsTheClassesOfAnUnreachableSpecializer() {
        WeakReference<Class<?>> copy =
                new WeakReference<>(
                        new ClassSpecializer().createInstance(TextTemplate.class, 1).getClass());

        System.gc();

        assertThat(copy.get()).isNull();
    }
}
