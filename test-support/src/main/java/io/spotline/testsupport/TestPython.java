package io.spotline.testsupport;

import java.util.Objects;

/** The interpreter with pyarrow, numpy and cloudpickle that {@code bin/test} installs. */
public final class TestPython {
    /** Tests that need the interpreter are skipped without this variable. */
    public static final String VARIABLE_NAME = "SPOTLINE_TEST_PYTHON";

    private TestPython() {}

    public static String getPath() {
        return Objects.requireNonNull(System.getenv(VARIABLE_NAME), VARIABLE_NAME);
    }
}
