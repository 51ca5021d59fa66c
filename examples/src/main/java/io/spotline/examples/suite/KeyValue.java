package io.spotline.examples.suite;

import io.spotline.api.Dataset;
import io.spotline.api.Pipeline;

/** The row of most suite inputs. */
record KeyValue(long key, long value) {
    static Dataset<KeyValue> readRows(Pipeline pipeline) {
        return readTable(pipeline, "rows");
    }

    static Dataset<KeyValue> readTable(Pipeline pipeline, String tableName) {
        return pipeline.readTsv(
                pipeline.getArgument("input") + "/" + tableName + "/*", KeyValue.class);
    }

    static Dataset<KeyValue> sumByKey(Dataset<KeyValue> rows) {
        return rows.keyByLong(KeyValue::key)
                .reduceByKey((left, right) -> new KeyValue(left.key, left.value + right.value));
    }
}
