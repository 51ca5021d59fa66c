package io.spotline.execution.plan;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.OperatorFunctions;
import io.spotline.execution.capture.OperatorIdentifier;
import io.spotline.execution.capture.OperatorIdentity;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageIdentity;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Computes the identities by which a resumed job finds its unchanged stages. */
final class StageIdentifier {
    private final Map<Object, Object> initialProperties = Map.copyOf(System.getProperties());

    /**
     * Adds the identities to {@code graph}. Call right after {@code Job.define}, on an instance
     * that was created before it.
     */
    void identifyStages(Class<?> jobClass, List<PlannedStage> stages, StageGraph.Builder graph) {
        String settings = describeJvmSettings();
        OperatorIdentifier identifier =
                new OperatorIdentifier(
                        jobClass,
                        stages.stream()
                                .flatMap(stage -> stage.content().operators.stream())
                                .toList());

        for (PlannedStage stage : stages) {
            StageContent content = stage.content();
            StageIdentity.Builder identity =
                    StageIdentity.newBuilder().setHasCommand(!content.commandArguments.isEmpty());
            HashStream64 planHash = Hashing.xxh3_64().hashStream();
            HashStream64 codeHash = Hashing.xxh3_64().hashStream();
            HashStream64 valueHash = Hashing.xxh3_64().hashStream().putString(settings);
            HashStream64 jarHash = Hashing.xxh3_64().hashStream();
            content.operatorNames.stream()
                    .filter(name -> !stage.stage().getOperatorNamesList().contains(name))
                    .distinct()
                    .forEach(identity::addDelegatingOperatorNames);
            content.signatures.forEach(planHash::putString);
            Set<String> readerNames = new TreeSet<>();
            for (OperatorFunctions operator : content.operators) {
                OperatorIdentity operatorIdentity = identifier.identifyOperator(operator);
                jarHash.putLong(operatorIdentity.jarDigest());
                codeHash.putLong(operatorIdentity.codeDigest());
                valueHash.putLong(operatorIdentity.valueDigest());

                readerNames.addAll(operatorIdentity.readerNames());
                if (operatorIdentity.isUnknown()) {
                    identity.setUnknownOperatorName(operator.operatorName());
                }
                if (operatorIdentity.isOpaque()) {
                    identity.setOpaqueOperatorName(operator.operatorName());
                }
            }
            identifier
                    .digestAliasing()
                    .ifPresentOrElse(
                            valueHash::putLong,
                            () -> identity.setUnknownOperatorName(stage.stage().getName()));
            if (!readerNames.isEmpty()) {
                graph.setHasCommands(true);
            }
            graph.addStageIdentities(
                    identity.addAllReaderNames(readerNames)
                            .setPlanDigest(planHash.getAsLong())
                            .setJarDigest(jarHash.getAsLong())
                            .setCodeDigest(codeHash.getAsLong())
                            .setValueDigest(valueHash.getAsLong())
                            .build());
        }
    }

    private String describeJvmSettings() {
        SortedMap<String, Object> changedProperties = new TreeMap<>();
        System.getProperties()
                .forEach(
                        (name, value) -> {
                            if (!value.equals(initialProperties.get(name))) {
                                changedProperties.put(name.toString(), value);
                            }
                        });
        return List.of(
                        Locale.getDefault(),
                        Locale.getDefault(Locale.Category.FORMAT),
                        Locale.getDefault(Locale.Category.DISPLAY),
                        changedProperties)
                .toString();
    }
}
