package io.spotline.coordinator;

import static io.spotline.coordinator.GroupFailureTest.copyDirectory;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.StoredEnvelope;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators return from empty, old and damaged disks, with every acknowledged job. */
@Timeout(400)
class PowerLossTest {
    private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(150);
    private static final int POWER_LOSS_COUNT = 3;
    private static final List<DiskDamage> DAMAGES = List.of(DiskDamage.values());

    @TempDir Path directory;
    private TestGroup group;
    private final List<String> jobIds = new ArrayList<>();

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "EMPTY_SNAPSHOTS",
                "ABSENT_SNAPSHOT_DIRECTORY",
                "EMPTY_SNAPSHOT_DIGESTS",
                "TORN_IDENTITY",
                "TORN_CONFIGURATION_COPY"
            })
    void replacesInvalidStorage(DiskDamage damage) throws Exception {
        createGroupWithPurgedLog(1);
        assertThat(damage.damageDisk(group.getDataDirectory(0))).isNotEmpty();

        checkJobsAfterRestart();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "configuration-copy", "snapshot\\.\\d+_\\d+"})
    void keepsStorageOfANewerFormat(String namePattern) throws Exception {
        createGroupWithPurgedLog(1);
        List<Path> files = DiskDamage.findFiles(group.getDataDirectory(0), namePattern);
        for (Path file : files) {
            Files.write(
                    file,
                    StoredFormat.encodePayload(
                            StoredEnvelope.parseFrom(Files.readAllBytes(file)).getPayload(),
                            Releases.PROTOCOL_VERSION + 1));
        }

        group.startMember(0);

        assertThatThrownBy(group.getMember(0)::awaitTermination).hasMessageContaining("upgrade it");
        assertThat(files).isNotEmpty().allMatch(Files::exists);
    }

    @Test
    void replacesStorageWhoseFormatVersionIsDamaged() throws Exception {
        createGroupWithPurgedLog(1);
        Path identityFile = group.getDataDirectory(0).resolve("identity");
        byte[] content = Files.readAllBytes(identityFile);
        content[1] ^= 16;
        Files.write(identityFile, content);

        checkJobsAfterRestart();
    }

    @ParameterizedTest
    @ValueSource(strings = {"configuration-copy", "temporary-jars", "raft-storage"})
    void replacesStorageWithoutIdentityAndLock(String otherDeletedName) throws Exception {
        createGroupWithPurgedLog(1);
        for (String name : List.of("identity", "lock", otherDeletedName)) {
            LocalFiles.deleteTree(DiskDamage.findFiles(group.getDataDirectory(0), name).getFirst());
        }

        checkJobsAfterRestart();
    }

    @Test
    void recreatesDataDirectoriesThatVanish() throws Exception {
        group = new TestGroup(directory, 3);
        startMembers();
        submitJob();

        for (int index = 0; index < 3; index++) {
            Files.move(group.getDataDirectory(index), directory.resolve("detached" + index));
        }

        for (int index = 0; index < 3; index++) {
            Path identityFile = group.getDataDirectory(index).resolve("identity");
            waitUntil(identityFile + " exists", () -> Files.exists(identityFile));
        }
        submitJob();
        assertThat(group.listJobIds()).isEqualTo(jobIds);
    }

    /** The system properties spotline.firstSeed and spotline.seedCount select other seeds. */
    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("spotline.firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("spotline.seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void survivesRandomPowerLosses(int seed) throws Exception {
        Random random = new Random(new Random(seed).nextLong());
        int memberCount = List.of(1, 3, 3, 3, 5).get(random.nextInt(5));
        createGroupWithPurgedLog(memberCount);
        for (int lossIndex = 0; lossIndex < POWER_LOSS_COUNT; lossIndex++) {
            // The first power loss affects all members, so that each has an image to return to.
            for (int index = 0; index < memberCount; index++) {
                if (lossIndex == 0 || random.nextInt(4) > 0) {
                    group.stopMember(index);
                    damageDisk(index, random);
                }
            }
            startMembers();
            assertThat(group.listJobIds()).as("lossIndex=%d", lossIndex).isEqualTo(jobIds);
            submitJob();
            commitEntries(random.nextInt(2 * TestGroup.SNAPSHOT_INTERVAL));
        }
    }

    private void damageDisk(int index, Random random) throws IOException {
        Path disk = group.getDataDirectory(index);
        Path images = Files.createDirectories(directory.resolve("images" + index));
        int imageCount = LocalFiles.listChildren(images).size();
        copyDirectory(disk, images.resolve(String.valueOf(imageCount)));
        switch (random.nextInt(5)) {
            case 0 -> group.wipeMember(index);
            case 1, 2 -> {
                group.wipeMember(index);
                int imageIndex = random.nextInt(Math.max(1, imageCount));
                copyDirectory(images.resolve(String.valueOf(imageIndex)), disk);
            }
            default -> {}
        }
        Files.createDirectories(disk);
        for (int count = random.nextInt(3); count > 0; count--) {
            DAMAGES.get(random.nextInt(DAMAGES.size())).damageDisk(disk);
        }
    }

    /** A restart closes the first segment, which a later snapshot purges. */
    private void createGroupWithPurgedLog(int memberCount) throws Exception {
        group = new TestGroup(directory, memberCount);
        for (int termCount = 0; termCount < 2; termCount++) {
            startMembers();
            submitJob();
            commitEntries(2 * TestGroup.SNAPSHOT_INTERVAL);
            IntStream.range(0, memberCount).forEach(group::stopMember);
        }
    }

    private void checkJobsAfterRestart() throws Exception {
        startMembers();
        assertThat(group.listJobIds()).isEqualTo(jobIds);
    }

    private void startMembers() throws Exception {
        for (int index = 0; index < group.addresses.size(); index++) {
            if (group.getMember(index) == null) {
                group.startMember(
                        index, CoordinatorConfig.DEFAULT_WORKER_TIMEOUT, ELECTION_TIMEOUT);
            }
        }
        group.waitUntilAllMembersVote();
    }

    private void submitJob() throws Exception {
        jobIds.add(group.submitJob("output" + jobIds.size()));
    }

    /** Each request adds at least one Raft entry. */
    private void commitEntries(int requestCount) throws Exception {
        for (int count = 0; count < requestCount; count++) {
            group.listJobIds();
        }
    }
}
