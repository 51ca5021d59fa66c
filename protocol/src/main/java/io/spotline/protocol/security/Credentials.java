package io.spotline.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * A credentials bundle: a directory with the cluster's CA certificate, the certificate and key that
 * every node presents, and the API token. A peer is trusted if the CA signed its certificate,
 * whatever its host name.
 */
public final class Credentials {
    /** A subject alternative name of the node certificate, for clients that must match a name. */
    public static final String NODE_NAME = "node.spotline.invalid";

    static final String CA_CERTIFICATE_FILE = "ca.pem";
    static final String NODE_CERTIFICATE_FILE = "node.pem";
    static final String NODE_KEY_FILE = "node-key.pem";
    static final String API_TOKEN_FILE = "api-token";
    private static final String MAC_ALGORITHM = "HmacSHA256";

    private final Path directory;
    private final X509Certificate caCertificate;
    private final X509Certificate nodeCertificate;
    private final PrivateKey nodeKey;
    private final String apiToken;

    private Credentials(Path directory) throws IOException, GeneralSecurityException {
        this.directory = directory;
        caCertificate = readCertificate(directory.resolve(CA_CERTIFICATE_FILE));
        nodeCertificate = readCertificate(directory.resolve(NODE_CERTIFICATE_FILE));
        String keyBase64 =
                Files.readString(directory.resolve(NODE_KEY_FILE))
                        .replaceAll("-----[A-Z ]+-----", "");
        nodeKey =
                KeyFactory.getInstance("EC")
                        .generatePrivate(
                                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyBase64)));
        apiToken = Files.readString(directory.resolve(API_TOKEN_FILE)).strip();
        if (apiToken.isEmpty()) {
            throw new IOException(directory.resolve(API_TOKEN_FILE) + " is empty");
        }
        // The HTTP client would quote an invalid header value, and so the token, in its exception.
        if (!apiToken.matches("[ -~]+")) {
            throw new IOException(
                    directory.resolve(API_TOKEN_FILE)
                            + " must be one line of printable ASCII characters");
        }
    }

    /**
     * Atomically creates a new bundle with mode 700 at {@code directory}, which must be absent or
     * empty.
     */
    public static Credentials createBundle(Path directory) throws IOException {
        BundleGenerator.generateBundle(directory.toAbsolutePath());
        return loadBundle(directory);
    }

    public static Credentials loadBundle(Path directory) throws IOException {
        for (String fileName :
                List.of(
                        CA_CERTIFICATE_FILE,
                        NODE_CERTIFICATE_FILE,
                        NODE_KEY_FILE,
                        API_TOKEN_FILE)) {
            if (!Files.isReadable(directory.resolve(fileName))) {
                throw new IOException(
                        "credentials directory " + directory + " has no readable " + fileName);
            }
        }
        try {
            return new Credentials(directory.toAbsolutePath());
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(
                    "credentials directory " + directory + " has a malformed certificate or key",
                    e);
        }
    }

    private static X509Certificate readCertificate(Path file)
            throws IOException, GeneralSecurityException {
        try (InputStream input = Files.newInputStream(file)) {
            return (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(input);
        }
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the path of the node's private key in PKCS#8 PEM format. */
    public Path getNodeKeyFile() {
        return directory.resolve(NODE_KEY_FILE);
    }

    public Path getApiTokenFile() {
        return directory.resolve(API_TOKEN_FILE);
    }

    public PrivateKey getNodeKey() {
        return nodeKey;
    }

    public String getApiToken() {
        return apiToken;
    }

    /** Compares {@code candidate} with the API token in constant time. */
    public boolean matchesApiToken(String candidate) {
        return MessageDigest.isEqual(candidate.getBytes(UTF_8), apiToken.getBytes(UTF_8));
    }

    /** Returns the HMAC-SHA256 of {@code challenge}, which proves possession of the node key. */
    public byte[] computeProof(byte[] challenge) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(nodeKey.getEncoded(), MAC_ALGORITHM));
            return mac.doFinal(challenge);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", e);
        }
    }

    /** Returns a trust manager that accepts the CA's certificates for any host name. */
    public X509TrustManager createTrustManager() {
        return new ClusterTrustManager(caCertificate);
    }

    public KeyManagerFactory createKeyManagerFactory() {
        try {
            char[] emptyPassword = {};
            KeyStore keyStore = KeyStore.getInstance("JKS");
            keyStore.load(null, null);
            keyStore.setKeyEntry(
                    "node", nodeKey, emptyPassword, new Certificate[] {nodeCertificate});
            KeyManagerFactory factory =
                    KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(keyStore, emptyPassword);
            return factory;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot use the node key in " + directory, e);
        }
    }

    /** Returns a JDK context for HTTPS servers and clients, with the two managers above. */
    public SSLContext createSslContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(
                    createKeyManagerFactory().getKeyManagers(),
                    new TrustManager[] {createTrustManager()},
                    null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create a TLS context for " + directory, e);
        }
    }

    @Override
    public String toString() {
        return "Credentials[" + directory + "]";
    }
}
