package io.spotline.execution.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.ClassModel;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClassDeclarationTest {
    static final String SEQUENCE = "MLKLV;";

    @Test
    @ExpectedToFail("Each L of a string constant that precedes a semicolon starts a class name")
    void listsNoClassNameFromAStringConstant() {
        ClassModel model = new JobClasses(getClass()).findClass(getClass().getName()).orElseThrow();

        assertThat(new ClassDeclaration(model, _ -> true, _ -> false).listPossibleClassNames())
                .doesNotContain("KLV", "V");
    }
}
