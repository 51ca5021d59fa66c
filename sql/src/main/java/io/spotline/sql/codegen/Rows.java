package io.spotline.sql.codegen;

import java.lang.constant.ClassDesc;

/** A dataset of the job, with the class of its records and the columns in them. */
record Rows(Operand dataset, ClassDesc type, int componentCount, Parameter columns) {
    static Rows fromRecords(Operand dataset, RowType type, Parameter columns) {
        return new Rows(dataset, type.descriptor(), type.components().size(), columns);
    }

    Rows withDataset(Operand newDataset) {
        return new Rows(newDataset, type, componentCount, columns);
    }
}
