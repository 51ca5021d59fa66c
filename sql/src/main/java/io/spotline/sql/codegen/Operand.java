package io.spotline.sql.codegen;

import java.lang.classfile.CodeBuilder;

/** An object in the generated {@code define} method, such as a dataset or a function. */
@FunctionalInterface
interface Operand {
    void pushValue(CodeBuilder code);
}
