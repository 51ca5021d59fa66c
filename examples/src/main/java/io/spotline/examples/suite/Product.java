package io.spotline.examples.suite;

import io.spotline.api.Dataset;
import io.spotline.api.Pipeline;

/** A row of the table {@code products}. */
record Product(long id, long category, long price) {
    static Dataset<Product> readProducts(Pipeline pipeline) {
        return pipeline.readTsv(pipeline.getArgument("input") + "/products/*", Product.class);
    }
}
