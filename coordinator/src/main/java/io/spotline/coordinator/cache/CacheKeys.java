package io.spotline.coordinator.cache;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.coordinator.metadata.RetainedDataBuilder;
import io.spotline.plan.BranchPlans;
import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheKey;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.RetainedStage;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageIdentity;
import io.spotline.protocol.message.StageInput;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Derives the cache keys of a job's branches. None depends on another branch or on a stage's index.
 * Thread-safe.
 */
final class CacheKeys {
    /** Increase it if the meaning of an entry changes. */
    private static final int ENTRY_VERSION = 2;

    private final StageGraph graph;
    private final BranchPlans plans;
    private final List<RetainedStage> planStages;
    private final long releaseDigest;
    private final long argumentDigest;
    private final Map<Integer, List<RetainedStage>> sourcesBySharedStageIndex =
            new ConcurrentHashMap<>();

    /** The inputs of {@code job} must be pinned. */
    CacheKeys(JobSubmitted job) {
        graph = job.getGraph();
        plans = new BranchPlans(graph);
        planStages = RetainedDataBuilder.describeStages(graph);
        releaseDigest =
                createHash()
                        .putLong(RetainedDataBuilder.digestRelease(graph))
                        .putInt(ENTRY_VERSION)
                        .putInt(Runtime.version().feature())
                        .getAsLong();
        HashStream64 argumentHash =
                createHash().putLong(RetainedDataBuilder.digestLoadedFiles(graph));
        new TreeMap<>(job.getDefinition().getArgumentsMap())
                .forEach((name, value) -> argumentHash.putString(name).putString(value));
        argumentDigest = argumentHash.getAsLong();
    }

    /**
     * Returns the fields of the branch's entry that are known before it runs, except its version.
     */
    CacheEntry.Builder describeBranch(int branchIndex) {
        Branch branch = graph.getBranches(branchIndex);
        StageIdentity identity = branch.getIdentity();
        List<Integer> sharedIndexes = plans.listSharedStageIndexes(branchIndex);
        int firstIndex = plans.getFirstStageIndex(branchIndex);
        CacheEntry.Builder entry = CacheEntry.newBuilder();
        HashStream64 planHash =
                createHash()
                        .putLong(identity.getPlanDigest())
                        .putBoolean(graph.hasRejectsOutput())
                        .putLong(graph.getRejectsOutput().getMaxRecordCount());
        plans.getShape(branchIndex).getGatheredStageIndexesList().forEach(planHash::putInt);
        HashStream64 inputHash = createHash();
        HashStream64 namesHash = createHash();
        for (Stage plan : plans.createPackedStages(branchIndex)) {
            plan.getOperatorNamesList().forEach(namesHash::putString);
            RetainedStage.Builder stage = RetainedDataBuilder.describeStage(plan);
            addInput(stage.build(), inputHash, entry);
            Stage.Builder content =
                    stage.getPlanBuilder().clearName().clearOperatorNames().clearCommandResources();
            if (content.hasSource()) {
                content.getSourceBuilder().clearGlob();
            }
            for (StageInput.Builder input : content.getInputsBuilderList()) {
                int index = input.getStageIndex();
                input.setStageIndex(
                        index >= firstIndex
                                ? index - firstIndex
                                : -1 - sharedIndexes.indexOf(index));
            }
            planHash.putByteArray(content.build().toByteArray());
        }
        HashStream64 sharedInputHash = createHash();
        for (int sharedIndex : sharedIndexes) {
            sourcesBySharedStageIndex
                    .computeIfAbsent(sharedIndex, this::listSources)
                    .forEach(source -> addInput(source, sharedInputHash, entry));
        }
        if (!identity.getOpaqueOperatorName().isEmpty()) {
            entry.setArgumentDigest(argumentDigest)
                    .setStaticStateDigest(identity.getStaticStateDigest());
        }
        return entry.setOperatorNamesDigest(namesHash.getAsLong())
                .setKey(
                        CacheKey.newBuilder()
                                .setNameDigest(createHash().putString(branch.getName()).getAsLong())
                                .setReleaseDigest(releaseDigest)
                                .setPlanDigest(planHash.getAsLong())
                                .setCodeDigest(identity.getCodeDigest())
                                .setJarDigest(identity.getJarDigest())
                                .setValueDigest(identity.getValueDigest())
                                .setInputDigest(inputHash.getAsLong())
                                .setSharedInputDigest(sharedInputHash.getAsLong())
                                .setArgumentDigest(
                                        identity.hasStaticStateDigest()
                                                ? 0
                                                : entry.getArgumentDigest()));
    }

    private static void addInput(RetainedStage stage, HashStream64 hash, CacheEntry.Builder entry) {
        if (stage.getPlan().hasSource()) {
            hash.putLong(stage.getInputDigest());
            entry.addAllLocalFileDigests(stage.getLocalFileDigestsList());
        }
    }

    /**
     * Returns the sources outside branches from which a stage derives. Its code needs no digest,
     * because the scheduler compares its partitions before it uses an entry.
     */
    private List<RetainedStage> listSources(int stageIndex) {
        BitSet indexes = new BitSet();
        indexes.set(stageIndex);
        for (int index = stageIndex; index >= 0; index = indexes.previousSetBit(index - 1)) {
            graph.getStages(index)
                    .getInputsList()
                    .forEach(input -> indexes.set(input.getStageIndex()));
        }
        return indexes.stream()
                .mapToObj(planStages::get)
                .filter(stage -> stage.getPlan().hasSource())
                .toList();
    }

    private static HashStream64 createHash() {
        return Hashing.xxh3_64().hashStream();
    }

    /** Returns why {@code stored} cannot stand for the branch of {@code expected}, for users. */
    static Optional<String> findDifference(
            CacheEntry expected, CacheEntry stored, StageIdentity identity) {
        CacheKey key = expected.getKey();
        CacheKey storedKey = stored.getKey();
        String difference = null;
        if (key.getReleaseDigest() != storedKey.getReleaseDigest()) {
            difference = "the release of Spotline or of the JDK has changed";
        } else if (key.getInputDigest() != storedKey.getInputDigest()) {
            difference = "its input or side files have changed";
        } else if (key.getSharedInputDigest() != storedKey.getSharedInputDigest()) {
            difference = "shared side files, or the input of a shared dataset, have changed";
        } else if (!RetainedDataBuilder.haveEqualContents(
                expected.getLocalFileDigestsList(), stored.getLocalFileDigestsList())) {
            difference = "the content of an input or side file has changed";
        } else if (key.getPlanDigest() != storedKey.getPlanDigest()) {
            difference = "its operators, their types or their parameters have changed";
        } else if (key.getCodeDigest() != storedKey.getCodeDigest()) {
            difference = "the code of its functions has changed";
        } else if (key.getJarDigest() != storedKey.getJarDigest()) {
            difference =
                    "a library, a resource or a class that its functions can reach has changed";
        } else if (key.getValueDigest() != storedKey.getValueDigest()) {
            difference =
                    "a value that its functions capture, or a static field that they read, has changed";
        } else if (!key.equals(storedKey)
                || (expected.getArgumentDigest() != stored.getArgumentDigest()
                        && expected.getStaticStateDigest() != stored.getStaticStateDigest())) {
            difference =
                    "an argument or a loaded file has changed, and may reach operator '%s' through the Pipeline, or the static fields of a library or of the JDK"
                            .formatted(identity.getOpaqueOperatorName());
        } else if (expected.getOperatorNamesDigest() != stored.getOperatorNamesDigest()
                && stored.getStagesList().stream()
                        .anyMatch(stage -> stage.getSideOutput().getRejectedRecordsCount() > 0)) {
            difference = "it has rejected records, and the names of its operators have changed";
        }
        return Optional.ofNullable(difference);
    }
}
