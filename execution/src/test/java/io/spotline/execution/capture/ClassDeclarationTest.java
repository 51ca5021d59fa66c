package io.spotline.execution.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.ClassModel;
import org.junit.jupiter.api.Test;

class ClassDeclarationTest {
    static final String SEQUENCE = "MLKLV;";

    @Test
    void listsNoClassNameFromAStringConstant() {
        ClassModel model = new JobClasses(getClass()).findClass(getClass().getName()).orElseThrow();

        assertThat(new ClassDeclaration(model, _ -> true, _ -> false).listPossibleClassNames())
                .doesNotContain("KLV", "V");
    }
}
