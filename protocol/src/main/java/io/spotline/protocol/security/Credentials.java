package io.spotline.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509TrustManager;

/**
 * A credentials bundle: a directory with the cluster's CA certificate, the certificate and key that
 * every node presents, and the API token. A peer is trusted if the CA signed its certificate,
 * whatever its host name.
 */
public final class Credentials {
    /** A subject alternative name of the node certificate, for clients that must match a name. */
    public static final String NODE_NAME = "node.spotline.invalid";

    /** The owner of the jobs that are submitted with the bundle's API token. */
    public static final String API_TOKEN_NAME = "admin";

    static final String CA_CERTIFICATE_FILE = "ca.pem";
    static final String NODE_CERTIFICATE_FILE = "node.pem";
    static final String NODE_KEY_FILE = "node-key.pem";
    static final String API_TOKEN_FILE = "api-token";
    private static final String MAC_ALGORITHM = "HmacSHA256";

    private final ClientCredentials client;
    private final Path directory;
    private final X509Certificate nodeCertificate;
    private final PrivateKey nodeKey;

    private Credentials(Path directory) throws IOException, GeneralSecurityException {
        client = ClientCredentials.loadDirectory(directory);
        this.directory = client.getDirectory();
        nodeCertificate = ClientCredentials.readCertificate(directory, NODE_CERTIFICATE_FILE);
        String keyBase64 =
                Files.readString(ClientCredentials.getReadableFile(directory, NODE_KEY_FILE))
                        .replaceAll("-----[A-Z ]+-----", "");
        nodeKey =
                KeyFactory.getInstance("EC")
                        .generatePrivate(
                                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyBase64)));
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
        try {
            return new Credentials(directory);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw ClientCredentials.createMalformedException(directory, e);
        }
    }

    public ClientCredentials getClientCredentials() {
        return client;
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
        return client.getApiToken();
    }

    /** Compares {@code candidate} with the API token in constant time. */
    public boolean matchesApiToken(String candidate) {
        return MessageDigest.isEqual(candidate.getBytes(UTF_8), getApiToken().getBytes(UTF_8));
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
        return client.createTrustManager();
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
        return client.createSslContext(createKeyManagerFactory().getKeyManagers());
    }

    @Override
    public String toString() {
        return "Credentials[" + directory + "]";
    }
}
