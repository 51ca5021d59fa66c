package io.spotline.sql;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a checker whose ROOT is an empty directory. */
abstract class CheckerFixture {
    @TempDir Path directory;
    QueryChecker checker;

    @BeforeEach
    void createChecker() throws Exception {
        checker = new QueryChecker(directory);
    }

    @AfterEach
    void closeChecker() throws Exception {
        checker.close();
    }
}
