package io.spotline.examples.suite;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/**
 * Joins four tables on three keys: order lines with their products and orders, and orders with
 * their customers. Writes the line count and the revenue per region, for a tenth of the categories.
 */
public final class MultiJoinJob implements Job {
    private static final int SELECTED_CATEGORY_COUNT = 100;

    record OrderLine(long orderId, long productId, long quantity) {}

    @Override
    public void define(Pipeline pipeline) {
        Dataset<Product> products =
                Product.readProducts(pipeline)
                        .filter(product -> product.category() < SELECTED_CATEGORY_COUNT);
        Dataset<KeyValue> orderRevenues =
                pipeline.readTsv(pipeline.getArgument("input") + "/rows/*", OrderLine.class)
                        .keyByLong(OrderLine::productId)
                        .join(
                                products.keyByLong(Product::id),
                                KeyValue.class,
                                (line, product) ->
                                        new KeyValue(
                                                line.orderId(), line.quantity() * product.price()));
        Dataset<KeyValue> customerRevenues =
                replaceKeys(orderRevenues, KeyValue.readTable(pipeline, "orders"));
        Dataset<KeyValue> regionRevenues =
                replaceKeys(customerRevenues, KeyValue.readTable(pipeline, "customers"));
        Total.sumByKey(regionRevenues.map(Total.class, row -> new Total(row.key(), 1, row.value())))
                .sortByLong(Total::key)
                .writeTsv("result");
    }

    /** Replaces the key of each revenue by the value that {@code table} has for it. */
    private static Dataset<KeyValue> replaceKeys(
            Dataset<KeyValue> revenues, Dataset<KeyValue> table) {
        return revenues.keyByLong(KeyValue::key)
                .join(
                        table.keyByLong(KeyValue::key),
                        KeyValue.class,
                        (revenue, row) -> new KeyValue(row.value(), revenue.value()));
    }
}
