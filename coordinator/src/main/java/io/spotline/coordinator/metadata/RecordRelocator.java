package io.spotline.coordinator.metadata;

import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RetainedData;
import io.spotline.protocol.message.RetainedStage;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.StateImage;
import io.spotline.protocol.message.StateRecord;
import io.spotline.storage.object.StorageUris;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Resolves the URIs in records against the current store. Records name jars and checkpoints by the
 * store's URI at that time, and a cluster on a moved or copied store must not use the original.
 */
public final class RecordRelocator {
    private static final Pattern STORE_OBJECT =
            Pattern.compile(
                    ".*/(checkpoints/\\p{XDigit}{16}(/[^/]*){0,2}|jars/(\\d+/)?[^/]+\\.jar)",
                    Pattern.DOTALL);

    private final StoreLayout layout;

    public RecordRelocator(StoreLayout layout) {
        this.layout = layout;
    }

    public MetadataRecord relocateRecord(MetadataRecord record) {
        if (record.hasJobSubmitted()) {
            MetadataRecord.Builder relocated = record.toBuilder();
            relocateSubmission(relocated.getJobSubmittedBuilder());
            return relocated.build();
        }
        if (record.hasRetainedData()) {
            MetadataRecord.Builder relocated = record.toBuilder();
            relocateData(relocated.getRetainedDataBuilder());
            return relocated.build();
        }
        return record;
    }

    /**
     * Gives each SELECT its output in the current store. Many components read an output URI, so
     * this changes the state that a recovery restores.
     */
    public StateImage relocateQueryResults(StateImage image) {
        StateImage.Builder relocated = image.toBuilder();
        for (StateRecord.Builder record : relocated.getRecordsBuilderList()) {
            if (record.getRecord().getJobSubmitted().hasQueryResult()) {
                JobDefinition.Builder job =
                        record.getRecordBuilder().getJobSubmittedBuilder().getDefinitionBuilder();
                job.setOutputUri(layout.getResultUri(job.getJobId()));
            }
        }
        return relocated.build();
    }

    private void relocateSubmission(JobSubmitted.Builder job) {
        JobDefinition.Builder definition = job.getDefinitionBuilder();
        definition
                .setJarUri(relocateUri(definition.getJarUri()))
                .setCheckpointUri(relocateUri(definition.getCheckpointUri()));
        for (int index = 0; index < job.getGraph().getStagesCount(); index++) {
            if (index < job.getResumption().getStagesCount()
                    && job.getResumption().getStages(index).getResult().hasStoredFiles()) {
                relocateResult(
                        job.getGraph().getStages(index),
                        job.getResumptionBuilder().getStagesBuilder(index).getResultBuilder());
            }
        }
    }

    private void relocateData(RetainedData.Builder data) {
        data.setCheckpointUri(relocateUri(data.getCheckpointUri()));
        for (RetainedStage.Builder stage : data.getStagesBuilderList()) {
            if (stage.getResult().hasStoredFiles()) {
                relocateResult(stage.getPlan(), stage.getResultBuilder());
            }
        }
    }

    /** A sink's files are at its output, which does not move with the store. */
    private void relocateResult(Stage plan, StageResult.Builder result) {
        if (!RetainedResults.isSink(plan)) {
            result.getStoredFilesBuilder()
                    .setPrefixUri(relocateUri(result.getStoredFiles().getPrefixUri()));
        }
    }

    private String relocateUri(String uri) {
        Matcher matcher = STORE_OBJECT.matcher(uri);
        return matcher.matches() ? StorageUris.joinUri(layout.storeUri(), matcher.group(1)) : uri;
    }
}
