package io.spotline.protocol.security;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Validates certificate chains against the cluster's CA. It hides the connection from the JDK's
 * trust manager, which therefore checks no host name: all nodes present the same certificate. For
 * the same reason, a chain that equals the last valid one is checked only for expiry.
 */
final class ClusterTrustManager extends X509ExtendedTrustManager {
    private final X509TrustManager chainValidator;
    private volatile List<X509Certificate> validClientChain = List.of();
    private volatile List<X509Certificate> validServerChain = List.of();

    ClusterTrustManager(X509Certificate caCertificate) {
        try {
            KeyStore trustStore = KeyStore.getInstance("JKS");
            trustStore.load(null, null);
            trustStore.setCertificateEntry("ca", caCertificate);
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(trustStore);
            chainValidator = (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot use the CA certificate as a trust anchor", e);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
            throws CertificateException {
        if (!isStillValid(chain, validClientChain)) {
            chainValidator.checkClientTrusted(chain, authType);
            validClientChain = List.of(chain);
        }
    }

    private static boolean isStillValid(X509Certificate[] chain, List<X509Certificate> validChain)
            throws CertificateException {
        if (validChain.isEmpty() || !validChain.equals(List.of(chain))) {
            return false;
        }
        for (X509Certificate certificate : validChain) {
            certificate.checkValidity();
        }
        return true;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
            throws CertificateException {
        if (!isStillValid(chain, validServerChain)) {
            chainValidator.checkServerTrusted(chain, authType);
            validServerChain = List.of(chain);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return chainValidator.getAcceptedIssuers();
    }
}
