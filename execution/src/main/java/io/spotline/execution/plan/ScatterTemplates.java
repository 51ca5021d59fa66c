package io.spotline.execution.plan;

import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.BranchDigests;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.FailedDefinition;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Scatter;
import io.spotline.protocol.message.ShapeStage;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reduces the plans of one scatter's branches to template stages, shapes and sources. */
final class ScatterTemplates {
    /** As for the stages outside branches. */
    private static final int MAX_TEMPLATE_COUNT = 20_000;

    private final Map<Stage, Integer> idsByTemplate = new LinkedHashMap<>();

    /** These shapes refer to the ids of templates, and to the indexes of shared nodes. */
    private final Map<BranchShape, Integer> idsByShape = new LinkedHashMap<>();

    private final SortedMap<Integer, Branch> branchesByIndex = new TreeMap<>();
    private final List<FailedDefinition> failedDefinitions = new ArrayList<>();

    /** Call in the order of the items, between the calls of {@link #setBranch}. */
    void addFailedDefinition(String name, String message) {
        failedDefinitions.add(
                FailedDefinition.newBuilder()
                        .setItemIndex(branchesByIndex.size())
                        .setName(name)
                        .setMessage("%.1000s".formatted(message))
                        .build());
    }

    /** Replaces an earlier plan of the same item. */
    void setBranch(int itemIndex, String name, BranchPlan plan, BranchDigests digests) {
        BranchShape.Builder shape =
                BranchShape.newBuilder().addAllGatheredStageIndexes(plan.gatheredStageIndexes());
        Map<Source, Integer> indexesBySource = new LinkedHashMap<>();
        for (PlannedStage planned : plan.stages()) {
            Stage stage = planned.stage();
            ShapeStage.Builder shapeStage =
                    shape.addStagesBuilder()
                            .addAllInputs(stage.getInputsList())
                            .setTemplateIndex(
                                    findId(
                                            idsByTemplate,
                                            stage.toBuilder()
                                                    .clearInputs()
                                                    .clearSource()
                                                    .setIsTemplate(true)
                                                    .setHasBranchCommand(
                                                            !planned.content()
                                                                    .commandArguments
                                                                    .isEmpty())
                                                    .build()));
            if (stage.hasSource()) {
                shapeStage.setSourceIndex(
                        findId(
                                indexesBySource,
                                stage.getSource().toBuilder().setIsInBranch(true).build()));
            }
        }
        if (idsByTemplate.size() > MAX_TEMPLATE_COUNT) {
            throw new IllegalArgumentException(
                    "The branches of one scatter exceed the limit of %d different stages; give their operators and outputs the same names in all branches"
                            .formatted(MAX_TEMPLATE_COUNT));
        }
        branchesByIndex.put(
                itemIndex,
                Branch.newBuilder()
                        .setName(name)
                        .setShapeIndex(findId(idsByShape, shape.build()))
                        .addAllSources(indexesBySource.keySet())
                        .setDigests(digests)
                        .build());
    }

    private static <K> int findId(Map<K, Integer> idsByKey, K key) {
        return idsByKey.computeIfAbsent(key, _ -> idsByKey.size());
    }

    /** Returns the shapes that some branch has, by their ids. */
    private Map<Integer, BranchShape> findUsedShapes() {
        List<BranchShape> shapes = List.copyOf(idsByShape.keySet());
        Map<Integer, BranchShape> shapesById = new LinkedHashMap<>();
        branchesByIndex
                .values()
                .forEach(
                        branch ->
                                shapesById.put(
                                        branch.getShapeIndex(),
                                        shapes.get(branch.getShapeIndex())));
        return shapesById;
    }

    /** Returns the indexes of the nodes whose datasets the branches read, ascending. */
    List<Integer> listSharedNodeIndexes() {
        return findUsedShapes().values().stream()
                .flatMap(shape -> shape.getStagesList().stream())
                .flatMap(stage -> stage.getInputsList().stream())
                .map(input -> -1 - input.getStageIndex())
                .filter(index -> index >= 0)
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * Adds the scatter to {@code graph}, and returns its template stages.
     *
     * @param sharedStageIndexes parallel to {@link #listSharedNodeIndexes}
     * @param firstIndex the index that the first template stage will have
     */
    List<Stage> addScatter(
            StageGraph.Builder graph, List<Integer> sharedStageIndexes, int firstIndex) {
        Map<Integer, BranchShape> shapesById = findUsedShapes();
        List<Integer> sharedNodeIndexes = listSharedNodeIndexes();
        List<Stage> templatesById = List.copyOf(idsByTemplate.keySet());
        Map<Integer, Integer> indexesByTemplateId = new HashMap<>();
        List<Stage.Builder> templates = new ArrayList<>();
        for (int id : sortTemplateIds(shapesById.values())) {
            indexesByTemplateId.put(id, firstIndex + templates.size());
            templates.add(templatesById.get(id).toBuilder());
        }
        Map<Integer, Integer> indexesByShapeId = new HashMap<>();
        Map<Integer, Set<StageInput>> inputsByTemplateIndex = new HashMap<>();
        shapesById.forEach(
                (id, original) -> {
                    BranchShape.Builder shape = original.toBuilder();
                    for (ShapeStage.Builder stage : shape.getStagesBuilderList()) {
                        stage.setTemplateIndex(
                                Objects.requireNonNull(
                                        indexesByTemplateId.get(stage.getTemplateIndex())));
                        for (StageInput.Builder input : stage.getInputsBuilderList()) {
                            int producerIndex;
                            if (input.getStageIndex() >= 0) {
                                producerIndex =
                                        shape.getStagesOrBuilder(input.getStageIndex())
                                                .getTemplateIndex();
                            } else {
                                int sharedIndex =
                                        Collections.binarySearch(
                                                sharedNodeIndexes, -1 - input.getStageIndex());
                                input.setStageIndex(-1 - sharedIndex);
                                producerIndex = sharedStageIndexes.get(sharedIndex);
                            }
                            // The iterations of a loop share their template stages, which would
                            // make a cycle.
                            if (producerIndex < stage.getTemplateIndex()) {
                                inputsByTemplateIndex
                                        .computeIfAbsent(
                                                stage.getTemplateIndex(),
                                                _ -> new LinkedHashSet<>())
                                        .add(
                                                StageInput.newBuilder()
                                                        .setStageIndex(producerIndex)
                                                        .setKind(input.getKind())
                                                        .build());
                            }
                        }
                    }
                    indexesByShapeId.put(id, graph.getBranchShapesCount());
                    graph.addBranchShapes(shape);
                });
        inputsByTemplateIndex.forEach(
                (index, inputs) ->
                        templates
                                .get(index - firstIndex)
                                .addAllInputs(
                                        inputs.stream()
                                                .sorted(
                                                        Comparator.comparing(
                                                                input ->
                                                                        input.getKind()
                                                                                == InputKind
                                                                                        .INPUT_KIND_CONDITION))
                                                .toList()));
        for (Branch branch : branchesByIndex.values()) {
            graph.addBranches(
                    branch.toBuilder()
                            .setShapeIndex(
                                    Objects.requireNonNull(
                                            indexesByShapeId.get(branch.getShapeIndex()))));
        }
        graph.addScatters(
                Scatter.newBuilder()
                        .setBranchCount(branchesByIndex.size())
                        .addAllFailedDefinitions(failedDefinitions)
                        .setFirstTemplateIndex(firstIndex)
                        .setTemplateCount(templates.size())
                        .addAllSharedNodeIndexes(sharedNodeIndexes)
                        .addAllSharedStageIndexes(sharedStageIndexes));
        return templates.stream().map(Stage.Builder::build).toList();
    }

    /**
     * Orders the templates by their last position in any shape, which keeps the order of a single
     * shape.
     */
    private static List<Integer> sortTemplateIds(Collection<BranchShape> shapes) {
        Map<Integer, Integer> positionsById = new LinkedHashMap<>();
        for (BranchShape shape : shapes) {
            for (int position = 0; position < shape.getStagesCount(); position++) {
                positionsById.merge(
                        shape.getStages(position).getTemplateIndex(), position, Math::max);
            }
        }
        return positionsById.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }
}
