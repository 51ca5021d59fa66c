package io.spotline.worker.job;

import io.spotline.execution.task.OutputStore;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.output.OutputMarker;
import io.spotline.worker.store.StoreClient;
import java.io.IOException;

/** Gives a job's tasks access to its attempts directory, while that is on the right volume. */
public record JobOutputStore(StoreClient client, JobDefinition job, boolean hasMarker)
        implements OutputStore {
    @Override
    public String getAttemptsUri() {
        return OutputLayout.getAttemptsUri(job.getOutputUri(), job.getJobId());
    }

    @Override
    public void callOnce(Call call) throws IOException {
        client.callOnce(adaptCall(call));
    }

    @Override
    public void callUntilAvailable(Call call) throws IOException {
        client.callUntilAvailable(adaptCall(call));
    }

    private void verifyMarker() throws IOException {
        if (hasMarker) {
            new OutputMarker(job.getOutputUri(), job.getJobId()).verifyMarker();
        }
    }

    private StoreClient.StoreCall<Boolean> adaptCall(Call call) {
        return store ->
                StoreClient.callChecked(
                        store,
                        this::verifyMarker,
                        _ -> {
                            if (hasMarker) {
                                new OutputMarker(job.getOutputUri(), job.getJobId())
                                        .recreateAttemptsDirectory();
                            }
                            call.callStore(store);
                            return true;
                        });
    }
}
