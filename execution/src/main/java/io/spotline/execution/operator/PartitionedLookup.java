package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import io.spotline.api.FlatMapFunction;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.shuffle.KeyTable;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.Encoder;
import io.spotline.format.column.Schema;
import io.spotline.plan.StageLayouts;
import io.spotline.protocol.message.TaskSpec;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The steps that give each task of a lookup only the rows of its own keys, as a semi-join. The
 * lookup's records stay in their partitions and in order, so its output equals that of a broadcast.
 * See journal/large-lookups.md.
 *
 * @param emitKeys emits every key that the lookup may request for a record
 * @param usesOnlyKeys whether only the existence of a key matters, as for a semi or anti join
 */
public record PartitionedLookup<T, K, V>(
        KeyDefinition<K, V> tableKey, FlatMapFunction<T, K> emitKeys, boolean usesOnlyKeys) {
    // The rebuilt responses of an earlier plan must keep their digests.
    private static final int MIN_SINGLE_ROW_PLAN_VERSION = 4;

    // Constants instead of the memory budget, because they affect the bytes of the requests.
    private static final int MAX_RECENT_KEY_COUNT = 1 << 16;
    private static final int MAX_RECENT_KEY_BYTES = 4 << 20;

    /** A response in the encoding of {@link ResponseCodec}, for one task of the lookup. */
    public record Response(int taskIndex, byte[] row) {}

    /**
     * Shuffles the task's index by each key of its records, and omits recently requested keys. That
     * state is in the stage's output, and so behind the cut of a divided task.
     */
    public OutputFactory<T> createRequestOutput() {
        return context ->
                new BucketOutput<>(context, getRequestKey().describeEntries(Schema.VARINT)) {
                    private final KeyEncoder<K, V> keyEncoder =
                            KeyEncoder.createEncoder(getRequestKey());
                    private final Codec<Integer> indexCodec = Codecs.getCodec(Integer.class);
                    private final Integer taskIndex = context.task().getPartitionIndex();
                    private final KeyTable recentKeys = new KeyTable();
                    private final Emitter<K> keyOutput = this::requestKey;
                    private int recentKeyCount;
                    private long recentKeyBytes;

                    @Override
                    public void emit(T record) {
                        try {
                            emitKeys.apply(record, keyOutput);
                        } catch (Throwable cause) {
                            throw context.recordFailure(record, cause);
                        }
                    }

                    private synchronized void requestKey(K key) {
                        EntryBuilder entry = keyEncoder.encodeKey(KeyDefinition.requireKey(key));
                        int findResult = recentKeys.findKey(entry);
                        if (findResult >= 0) {
                            return;
                        }
                        recentKeys.addKey(entry, findResult);
                        entry.finishEntry(indexCodec, taskIndex);
                        buckets.appendEntry(buckets.findBucket(entry.getPrefix()), entry);
                        recentKeyBytes += entry.getEntryLength();
                        if (++recentKeyCount == MAX_RECENT_KEY_COUNT
                                || recentKeyBytes > MAX_RECENT_KEY_BYTES) {
                            recentKeys.clearKeys();
                            recentKeyCount = 0;
                            recentKeyBytes = 0;
                        }
                    }
                };
    }

    /**
     * Joins the requests (input 0) with the table (input 1), and emits each row once per task that
     * requests its key. It keeps no state from one key to the next.
     */
    public KeyedReader<Response> createResponseReader() {
        return (context, sources, output) -> {
            KeyedInput<K, Integer> requests =
                    new KeyedInput<>(
                            sources.openSource(0, getRequestKey()),
                            getRequestKey(),
                            Codecs.getCodec(Integer.class));
            KeyedInput<K, V> rows = KeyedInput.openInput(sources, 1, tableKey);
            boolean reportsAbsentKeys = ResponseCodec.isUsedBy(context.task());
            boolean sendsFirstRowOnly =
                    usesOnlyKeys && context.task().getPlanVersion() >= MIN_SINGLE_ROW_PLAN_VERSION;
            Codec<V> rowCodec = Codecs.getCodec(tableKey.recordType());
            Encoder<Object> encoder =
                    reportsAbsentKeys
                            ? new ResponseCodec<>(tableKey)
                            : (writer, row) ->
                                    rowCodec.encode(writer, tableKey.recordType().cast(row));
            ByteWriter writer = new ByteWriter();
            int[] taskIndexes = new int[countRequestTasks(context)];
            ObjIntConsumer<Object> emitResponse =
                    (response, taskCount) -> {
                        writer.setPosition(0);
                        encoder.encode(writer, response);
                        byte[] encoding = Arrays.copyOf(writer.getBuffer(), writer.getPosition());
                        for (int index = 0; index < taskCount; index++) {
                            output.emit(new Response(taskIndexes[index], encoding));
                        }
                    };
            return new KeyedStep(requests, rows) {
                @Override
                void emitResults(boolean isRequested, boolean hasRows) {
                    if (!isRequested) {
                        return;
                    }
                    int taskCount = readDistinctIndexes(requests, taskIndexes);
                    if (hasRows) {
                        while (rows.nextValue()) {
                            emitResponse.accept(rows.decodeValue(), taskCount);
                            if (sendsFirstRowOnly) {
                                break;
                            }
                        }
                    } else if (reportsAbsentKeys) {
                        emitResponse.accept(
                                new ResponseCodec.AbsentKey(requests.decodeKey()), taskCount);
                    }
                }
            };
        };
    }

    /** Writes each row as a plain record to a bucket that only its task reads. */
    public static OutputFactory<Response> createResponseOutput() {
        return context -> {
            int bucketCount = context.task().getTask().getLayout().getBucketCount();
            int taskCount = countRequestTasks(context);
            return new BucketOutput<>(context, null) {
                @Override
                public void emit(Response response) {
                    buckets.appendRecord(
                            StageLayouts.findAddressedBucket(
                                    bucketCount, taskCount, response.taskIndex()),
                            response.row(),
                            0,
                            response.row().length);
                }
            };
        };
    }

    /** Returns the layouts of the requests and of the table. */
    public List<EntryLayout> getKeyLayouts() {
        return List.of(getRequestKey().getLayout(), tableKey.getLayout());
    }

    private KeyDefinition<K, V> getRequestKey() {
        return tableKey.withValueOrder(null);
    }

    private static int countRequestTasks(OperatorContext context) {
        TaskSpec task = context.task().getTask();
        return task.getInputs(0).getEndPartition();
    }

    /** The values of a key are in partition order, so equal task indexes are adjacent. */
    private static int readDistinctIndexes(KeyedInput<?, Integer> requests, int[] taskIndexes) {
        int taskCount = 0;
        while (requests.nextValue()) {
            int taskIndex = requests.decodeValue();
            if (taskCount == 0 || taskIndexes[taskCount - 1] != taskIndex) {
                taskIndexes[taskCount++] = taskIndex;
            }
        }
        return taskCount;
    }
}
