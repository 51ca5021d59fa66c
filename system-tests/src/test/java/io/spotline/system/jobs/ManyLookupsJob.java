package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Looks up in ten tables of 12 MB, which compress well, in one stage. */
public final class ManyLookupsJob implements Job {
    private record Entry(long id, String text) {}

    @Override
    public void define(Pipeline pipeline) {
        Dataset<Long> ids = pipeline.range(1);
        for (int tableIndex = 0; tableIndex < 10; tableIndex++) {
            String text = Integer.toString(tableIndex).repeat(3000);
            var table =
                    pipeline.range(4000)
                            .map(Entry.class, id -> new Entry(id, text))
                            .keyBy(Long.class, Entry::id);
            ids =
                    ids.flatMapWithLookup(
                            table,
                            Long.class,
                            (id, lookup, output) -> output.emit(lookup.getAll(id).getFirst().id()));
        }
        ids.writeText("ids", String::valueOf);
    }
}
