package io.spotline.examples.suite;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/**
 * Joins sales, whose product ids have a Zipf distribution, with a product table that grows with the
 * input. Writes the sale count and the revenue per category.
 */
public final class SkewedJoinJob implements Job {

    @Override
    public void define(Pipeline pipeline) {
        Dataset<Product> products = Product.readProducts(pipeline);
        Dataset<Total> revenues =
                KeyValue.readRows(pipeline)
                        .keyByLong(KeyValue::key)
                        .join(
                                products.keyByLong(Product::id),
                                Total.class,
                                (sale, product) ->
                                        new Total(
                                                product.category(),
                                                1,
                                                sale.value() * product.price()));
        Total.sumByKey(revenues).sortByLong(Total::key).writeTsv("result");
    }
}
