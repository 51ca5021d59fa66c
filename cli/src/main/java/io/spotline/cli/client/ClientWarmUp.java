package io.spotline.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.spotline.protocol.message.ApiError;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.SubmitRequest;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Initializes the libraries of the first requests while the main thread parses the command line.
 * Both take as long as a small query; see journal/planning-on-workers.md.
 */
public final class ClientWarmUp {
    private final List<Thread> threads;

    public ClientWarmUp(Runnable otherInitializer) {
        threads =
                Stream.<Runnable>of(
                                ClientWarmUp::initializeHttp,
                                ClientWarmUp::initializeJson,
                                otherInitializer)
                        .map(Thread.ofPlatform().daemon()::start)
                        .toList();
    }

    /**
     * Call this before using those libraries: cyclic class initializers can deadlock two threads.
     */
    public void awaitEnd() {
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private static void initializeHttp() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[0], new TrustManager[0], null);
            CertificateFactory.getInstance("X.509");
            HttpClient.newBuilder().sslContext(context).build().shutdownNow();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("TLS is unavailable", e);
        }
    }

    /** Each type of message builds its table of accessors by reflection at its first use. */
    private static void initializeJson() {
        JobReport.Builder report = JobReport.newBuilder();
        report.addStagesBuilder().addInputsBuilder();
        report.getBreakdownBuilder().addStagesBuilder().addLastAttemptsBuilder();
        report.getBreakdownBuilder().getTimesBuilder();
        report.addDecisionsBuilder();
        report.addTimelineBuilder();
        report.getForecastBuilder();
        SubmitRequest.Builder request = SubmitRequest.newBuilder();
        request.getSqlBuilder();
        request.getOptionsBuilder();
        try {
            JsonFormat.printer().print(request);
            // The reply of a follower.
            JsonFormat.printer().print(ApiError.getDefaultInstance());
            JsonFormat.parser()
                    .merge(
                            JsonFormat.printer().alwaysPrintFieldsWithNoPresence().print(report),
                            JobReport.newBuilder());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a printed report cannot be parsed", e);
        }
    }
}
