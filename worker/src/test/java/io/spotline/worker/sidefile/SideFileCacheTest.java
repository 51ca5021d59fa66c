package io.spotline.worker.sidefile;

import static io.spotline.format.source.SideFileSet.CHUNK_BYTES;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.format.source.SideFileSet;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.SideFilePeers;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.Transport;
import io.spotline.testsupport.Conditions;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.DiskBudgetException;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.ShardStore;
import io.spotline.worker.shuffle.BroadcastRelay;
import io.spotline.worker.shuffle.ChunkServer;
import io.spotline.worker.shuffle.NetworkMeter;
import io.spotline.worker.shuffle.PartitionServer;
import io.spotline.worker.shuffle.PeerClient;
import io.spotline.worker.shuffle.PeerDownloader;
import io.spotline.worker.shuffle.PeerSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Caches that exchange chunks over loopback. The earliest one may read the store. */
class SideFileCacheTest {
    private static final int[] FILE_LENGTHS = {
        0, 5, CHUNK_BYTES - 5, 0, 20 * CHUNK_BYTES + 1, 7, 0
    };

    @TempDir Path directory;

    private final Map<String, byte[]> contentsByUri = new LinkedHashMap<>();
    private final List<Machine> machines = new CopyOnWriteArrayList<>();
    private final AtomicInteger storeChunkCount = new AtomicInteger();
    private final AtomicInteger machineCount = new AtomicInteger();
    private Credentials credentials;
    private SideFileSet set;

    private final class Machine {
        final long workerId = machineCount.incrementAndGet();
        final Transport transport = new Transport(credentials, "test", 1);
        final WorkerLoop loop =
                new WorkerLoop(transport.getEventLoops().next(), Throwable::printStackTrace);
        final DataDirectory data = new DataDirectory(directory, workerId);
        final PartitionServer server;
        final SideFileCache cache;
        final Peer peer;

        Machine(long diskBudgetBytes) throws IOException {
            PartitionStore partitions = new PartitionStore(loop, _ -> {}, data, diskBudgetBytes);
            PeerClient peers =
                    new PeerClient(
                            loop,
                            _ -> {},
                            transport,
                            new PeerSettings(
                                    credentials,
                                    Conditions.TIMEOUT,
                                    Conditions.TIMEOUT,
                                    false,
                                    ""));
            ChunkServer chunks = new ChunkServer();
            server =
                    new PartitionServer(
                            credentials,
                            1,
                            partitions,
                            new ShardStore(loop, partitions),
                            chunks,
                            new BroadcastRelay(),
                            new NetworkMeter(),
                            peers);
            int port = server.bindPort(Addresses.parseAddress("127.0.0.1:0"));
            peer =
                    Peer.newBuilder()
                            .setWorkerId(workerId)
                            .setHost("127.0.0.1")
                            .setPort(port)
                            .build();
            cache =
                    new SideFileCache(
                            loop,
                            this::answerEvent,
                            data,
                            partitions,
                            chunks,
                            new PeerDownloader(loop, peers));
            machines.add(this);
        }

        Machine() throws IOException {
            this(1L << 30);
        }

        private void answerEvent(WorkerEvent.Builder event) {
            if (event.hasDeletedSideFileKey()) {
                machines.remove(this);
                machines.add(this);
                return;
            }
            SideFilePeers.Builder reply =
                    SideFilePeers.newBuilder()
                            .setKey(event.getRequestedSideFileKey())
                            .setReadsStore(machines.indexOf(this) == 0);
            machines.stream()
                    .filter(other -> other != this)
                    .forEach(other -> reply.addPeers(other.peer));
            cache.addPeers(reply.build());
        }

        SideFileCache.Entry acquireEntry(long jobId) {
            return cache.acquireEntry(
                    set,
                    StageKey.newBuilder().setJobId(jobId).build(),
                    SideFileCacheTest.this::readStore);
        }

        void stopMachine() {
            machines.remove(this);
            server.close();
            loop.close();
            transport.close();
            data.close();
        }
    }

    @BeforeEach
    void createFiles() throws IOException {
        credentials = Credentials.createBundle(directory.resolve("credentials"));
        SourceTask.Builder task = SourceTask.newBuilder();
        Random random = new Random(1);
        for (int length : FILE_LENGTHS) {
            String uri = "s3://bucket/file-" + contentsByUri.size();
            contentsByUri.put(uri, new byte[length]);
            random.nextBytes(contentsByUri.get(uri));
            task.addSplitsBuilder().setUri(uri).setEtag("1").setObjectLength(length);
        }
        set = new SideFileSet(Source.newBuilder().addTasks(task).build());
    }

    @AfterEach
    void stopMachines() {
        machines.forEach(Machine::stopMachine);
    }

    private void readStore(SideFileCopy copy, int firstChunkIndex, int endChunkIndex)
            throws IOException {
        storeChunkCount.addAndGet(endChunkIndex - firstChunkIndex);
        copy.readFromStore(firstChunkIndex, endChunkIndex, this::openSource);
    }

    private InputStream openSource(InputSplit split, long offset) {
        byte[] content = contentsByUri.get(split.getUri());
        return new ByteArrayInputStream(content, (int) offset, content.length);
    }

    private SideFileCopy waitForCorrectCopy(SideFileCache.Entry entry) throws Exception {
        SideFileCopy copy =
                entry.getSealedCopy().get(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        int fileIndex = 0;
        for (byte[] content : contentsByUri.values()) {
            assertThat(Arrays.mismatch(Files.readAllBytes(copy.getFile(fileIndex++)), content))
                    .isEqualTo(-1);
        }
        return copy;
    }

    @Test
    void readsTheStoreOnceForConcurrentWorkersAndTheirReplacements() throws Exception {
        List<Machine> firstMachines = List.of(new Machine(), new Machine(), new Machine());
        for (SideFileCache.Entry entry :
                firstMachines.stream().map(machine -> machine.acquireEntry(1)).toList()) {
            waitForCorrectCopy(entry);
        }
        firstMachines.get(0).stopMachine();
        firstMachines.get(1).stopMachine();

        waitForCorrectCopy(new Machine().acquireEntry(2));

        assertThat(storeChunkCount).hasValue(set.getChunkCount());
    }

    @Test
    void startsAnotherDownloadWhileAnAbandonedOneStaysBlocked() throws Exception {
        Machine machine = new Machine();
        CompletableFuture<SideFileCopy> blockedCopy = new CompletableFuture<>();
        CompletableFuture<Boolean> mountReturn = new CompletableFuture<>();
        SideFileCache.Entry blocked =
                machine.cache.acquireEntry(
                        set,
                        StageKey.getDefaultInstance(),
                        (copy, _, _) -> {
                            blockedCopy.complete(copy);
                            mountReturn.join();
                        });
        try {
            machine.cache.abandonDownload(
                    blockedCopy.get(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS),
                    new IOException("check the mount"));

            assertThat(blocked.getSealedCopy()).isCompletedExceptionally();
            waitForCorrectCopy(machine.acquireEntry(1));
        } finally {
            mountReturn.complete(true);
        }
    }

    @Test
    void readsOnlyTheMissingChunksAfterTheLossOfTheStoreReader() throws Exception {
        Machine reader = new Machine();
        Machine successor = new Machine();
        int deliveredCount = 3;
        reader.cache.acquireEntry(
                set,
                StageKey.getDefaultInstance(),
                (copy, _, _) -> {
                    copy.readFromStore(0, deliveredCount, this::openSource);
                });
        SideFileCache.Entry entry = successor.acquireEntry(1);
        waitUntil(
                "the successor has the reader's chunks",
                () -> entry.countStoredChunks() == deliveredCount);

        reader.stopMachine();

        waitForCorrectCopy(entry);
        assertThat(storeChunkCount).hasValue(set.getChunkCount() - deliveredCount);
    }

    @Test
    void neverSpreadsADamagedChunk() throws Exception {
        SideFileCopy damagedCopy = waitForCorrectCopy(new Machine().acquireEntry(1));
        damagedCopy.getFile(4).toFile().setWritable(true);
        try (RandomAccessFile file = new RandomAccessFile(damagedCopy.getFile(4).toFile(), "rw")) {
            file.seek(3L * CHUNK_BYTES);
            file.writeLong(0);
        }

        waitForCorrectCopy(new Machine().acquireEntry(1));

        assertThat(damagedCopy.isDamaged()).isTrue();
    }

    @Test
    void deletesAnEntryWithTheLastJobThatHasUsedIt() throws Exception {
        Machine machine = new Machine();
        SideFileCache.Entry entry = machine.acquireEntry(1);
        Path file = waitForCorrectCopy(entry).getFile(0);
        machine.cache.releaseEntry(entry);
        machine.cache.releaseEntry(machine.acquireEntry(2));

        machine.cache.releaseJob(1);
        assertThat(machine.acquireEntry(2)).isSameAs(entry);
        machine.cache.releaseEntry(entry);

        machine.cache.releaseJob(2);
        waitUntil("the side files are deleted", () -> Files.notExists(file.getParent()));
    }

    /** The leader compares the required size with the budget to decide whether the job fails. */
    @Test
    void reportsTheTotalSizeOfFilesThatExceedTheBudget() throws IOException {
        SideFileCache.Entry entry = new Machine(1000).acquireEntry(1);

        assertThatThrownBy(entry.getSealedCopy()::get)
                .cause()
                .asInstanceOf(InstanceOfAssertFactories.type(DiskBudgetException.class))
                .returns(set.getTotalBytes(), DiskBudgetException::getRequiredBytes);
    }
}
