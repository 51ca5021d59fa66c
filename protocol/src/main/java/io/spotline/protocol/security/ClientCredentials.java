package io.spotline.protocol.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * What a client of the REST API needs: a directory with the cluster's CA certificate and a token. A
 * bundle is such a directory too.
 */
public final class ClientCredentials {
    private static final String NAMED_TOKEN_PREFIX = "spotline_";

    private final Path directory;
    private final X509Certificate caCertificate;
    private final String apiToken;

    private ClientCredentials(Path directory, X509Certificate caCertificate, String apiToken) {
        this.directory = directory;
        this.caCertificate = caCertificate;
        this.apiToken = apiToken;
    }

    public static ClientCredentials loadDirectory(Path directory) throws IOException {
        X509Certificate caCertificate = readCertificate(directory, Credentials.CA_CERTIFICATE_FILE);
        Path tokenFile = getReadableFile(directory, Credentials.API_TOKEN_FILE);
        String apiToken = Files.readString(tokenFile).strip();
        if (apiToken.isEmpty()) {
            throw new IOException(tokenFile + " is empty");
        }
        // The HTTP client would quote an invalid header value, and so the token, in its exception.
        if (!apiToken.matches("[ -~]+")) {
            throw new IOException(tokenFile + " must be one line of printable ASCII characters");
        }
        return new ClientCredentials(directory.toAbsolutePath(), caCertificate, apiToken);
    }

    static Path getReadableFile(Path directory, String fileName) throws IOException {
        if (!Files.isReadable(directory.resolve(fileName))) {
            throw new IOException(
                    "credentials directory " + directory + " has no readable " + fileName);
        }
        return directory.resolve(fileName);
    }

    static X509Certificate readCertificate(Path directory, String fileName) throws IOException {
        try (InputStream input = Files.newInputStream(getReadableFile(directory, fileName))) {
            return (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(input);
        } catch (GeneralSecurityException e) {
            throw createMalformedException(directory, e);
        }
    }

    static IOException createMalformedException(Path directory, Exception cause) {
        return new IOException(
                "credentials directory " + directory + " has a malformed certificate or key",
                cause);
    }

    /**
     * Atomically creates a directory for this cluster with a new named token, which the cluster has
     * yet to learn. {@code newDirectory} must be absent or empty.
     */
    public ClientCredentials createNamedToken(Path newDirectory) throws IOException {
        BundleGenerator.generateClientDirectory(
                newDirectory.toAbsolutePath(),
                directory.resolve(Credentials.CA_CERTIFICATE_FILE),
                NAMED_TOKEN_PREFIX);
        return loadDirectory(newDirectory);
    }

    /** Deletes the two files that {@link #createNamedToken} has written. */
    public void deleteFiles() throws IOException {
        Files.delete(directory.resolve(Credentials.API_TOKEN_FILE));
        Files.delete(directory.resolve(Credentials.CA_CERTIFICATE_FILE));
    }

    /** Tests the form only. */
    public static boolean isNamedToken(String text) {
        return text.matches(NAMED_TOKEN_PREFIX + "[0-9a-f]{64}");
    }

    public Path getDirectory() {
        return directory;
    }

    public String getApiToken() {
        return apiToken;
    }

    /** Returns a trust manager that accepts the CA's certificates for any host name. */
    X509TrustManager createTrustManager() {
        return new ClusterTrustManager(caCertificate);
    }

    /** Returns a context that presents no certificate. */
    public SSLContext createSslContext() {
        return createSslContext(new KeyManager[0]);
    }

    SSLContext createSslContext(KeyManager[] keyManagers) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keyManagers, new TrustManager[] {createTrustManager()}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create a TLS context for " + directory, e);
        }
    }
}
