package io.spotline.examples;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import java.util.Comparator;
import java.util.stream.LongStream;

/**
 * Applies the common operators to generated orders, with several record and key types each. It is
 * the training job of the workers' ahead-of-time cache: the variety gives the engine's loops method
 * profiles that are valid for any job. The argument {@code orders} is the order count.
 */
public final class OperatorTour implements Job {
    private static final int STORE_COUNT = 500;
    private static final int PRODUCT_COUNT = 40_000;

    record Order(long id, long customerId, int store, String note, long[] productIds) {}

    record Item(long orderId, long productId, int store, int cents) {}

    record Product(long id, int category, byte[] code) {}

    record Shelf(int store, int category) {}

    record Total(long key, long amount) {}

    record ShelfTotal(int store, int category, long amount) {}

    @Override
    public void define(Pipeline pipeline) {
        long orderCount = Arguments.parseLong("orders", pipeline.getArgument("orders"));
        Dataset<Order> orders =
                pipeline.range(orderCount).map(Order.class, OperatorTour::createOrder);
        KeyedDataset<Long, Product> products =
                pipeline.range(PRODUCT_COUNT)
                        .map(
                                Product.class,
                                id -> new Product(id, (int) (id % 20), new byte[(int) (id % 12)]))
                        .filter(product -> product.id() % 50 != 0)
                        .keyByLong(Product::id);
        Dataset<Item> items =
                orders.keyByLong(Order::customerId)
                        .topByKey(1, Comparator.comparingLong(Order::id))
                        .flatMap(Item.class, OperatorTour::emitItems);
        sumGroups(orders, items)
                .union(sumJoins(orders, items, products))
                .filter(total -> total.amount() % 8 != 0)
                .keyByLong(total -> total.key() / 4)
                .reduceByKey((left, right) -> new Total(left.key(), left.amount() + right.amount()))
                .sortByLong(Total::amount)
                .writeTsv("totals");
        items.keyByLong(Item::productId)
                .join(
                        products.broadcast(),
                        Shelf.class,
                        (item, product) -> new Shelf(item.store(), product.category()))
                .keyBy(Shelf.class, shelf -> shelf)
                .countByKey(
                        ShelfTotal.class,
                        (shelf, count) -> new ShelfTotal(shelf.store(), shelf.category(), count))
                .sortBy(ShelfTotal.class, total -> total)
                .writeTsv("shelves");
    }

    private static Dataset<Total> sumGroups(Dataset<Order> orders, Dataset<Item> items) {
        Dataset<Total> customerTotals =
                orders.keyByLong(order -> order.customerId() / 2)
                        .groupByKey(
                                Total.class,
                                (key, values, output) ->
                                        values.forEach(
                                                order -> output.emit(new Total(key, order.id()))));
        Dataset<Total> noteTotals =
                orders.keyBy(String.class, Order::note)
                        .groupByKey(
                                Total.class,
                                (note, values, output) ->
                                        output.emit(
                                                new Total(note.hashCode(), countValues(values))));
        Dataset<Total> itemTotals =
                items.keyByLong(Item::orderId)
                        .orderValuesBy(Integer.class, Item::cents)
                        .groupByKey(
                                Total.class,
                                (key, values, output) ->
                                        output.emit(new Total(key, countValues(values))));
        return customerTotals.union(noteTotals).union(itemTotals).distinct();
    }

    private static Dataset<Total> sumJoins(
            Dataset<Order> orders, Dataset<Item> items, KeyedDataset<Long, Product> products) {
        Dataset<Total> prices =
                items.keyByLong(Item::productId)
                        .leftJoin(
                                products,
                                Total.class,
                                (item, product) ->
                                        new Total(
                                                item.orderId(),
                                                product == null ? 0 : item.cents()));
        Dataset<Total> orderTotals =
                orders.keyByLong(Order::id)
                        .coGroup(
                                prices.keyByLong(Total::key),
                                Total.class,
                                (id, left, right, output) ->
                                        output.emit(
                                                new Total(
                                                        id,
                                                        countValues(left) + countValues(right))));
        Dataset<Total> categoryTotals =
                items.flatMapWithLookup(
                                products,
                                Total.class,
                                (item, table, output) -> {
                                    for (Product product : table.getAll(item.productId())) {
                                        output.emit(new Total(product.category(), item.cents()));
                                    }
                                })
                        .keyByLong(total -> total.amount() * 20 + total.key())
                        .aggregateByKey(
                                Long.class, Total::amount, Long::sum, Total.class, Total::new);
        return orderTotals.union(categoryTotals);
    }

    private static Order createOrder(long id) {
        long hash = SplitMix64.mixBits(id) >>> 1;
        return new Order(
                id,
                hash % (2 * id + 1),
                (int) (hash % STORE_COUNT),
                "order note " + hash % 100_000,
                LongStream.range(0, hash % 8)
                        .map(index -> (hash >>> index) % PRODUCT_COUNT)
                        .toArray());
    }

    private static void emitItems(Order order, Emitter<Item> output) {
        for (long productId : order.productIds()) {
            output.emit(new Item(order.id(), productId, order.store(), (int) (productId % 997)));
        }
    }

    private static long countValues(Iterable<?> values) {
        long count = 0;
        for (Object _ : values) {
            count++;
        }
        return count;
    }
}
