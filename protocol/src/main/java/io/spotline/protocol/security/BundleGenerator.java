package io.spotline.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Writes a new bundle. The CA's key is discarded, so the CA signs no second certificate. */
final class BundleGenerator {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(365);
    private static final X500Name CA_NAME = new X500Name("CN=Spotline cluster CA");

    private BundleGenerator() {}

    static void generateBundle(Path directory) throws IOException {
        Path stagingDirectory = createStagingDirectory(directory);
        try {
            writeCertificates(stagingDirectory);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot generate P-256 certificates for " + directory, e);
        }
        publishWithToken(stagingDirectory, "", directory);
    }

    static void generateClientDirectory(Path directory, Path caFile, String tokenPrefix)
            throws IOException {
        Path stagingDirectory = createStagingDirectory(directory);
        writePrivateFile(
                stagingDirectory.resolve(Credentials.CA_CERTIFICATE_FILE),
                Files.readString(caFile));
        publishWithToken(stagingDirectory, tokenPrefix, directory);
    }

    private static Path createStagingDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> entries = Files.list(directory)) {
                if (entries.findAny().isPresent()) {
                    throw new IOException("credentials directory " + directory + " is not empty");
                }
            }
        }
        Path parent = LocalFiles.getParent(directory.toAbsolutePath());
        LocalFiles.createDirectories(parent);
        // createTempDirectory sets mode 700.
        return Files.createTempDirectory(parent, ".credentials");
    }

    private static void publishWithToken(Path stagingDirectory, String tokenPrefix, Path directory)
            throws IOException {
        byte[] token = new byte[32];
        new SecureRandom().nextBytes(token);
        writePrivateFile(
                stagingDirectory.resolve(Credentials.API_TOKEN_FILE),
                tokenPrefix + HexFormat.of().formatHex(token) + "\n");
        LocalFiles.publishPath(stagingDirectory, directory);
    }

    private static void writeCertificates(Path directory)
            throws GeneralSecurityException, OperatorCreationException, IOException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        KeyPair caKeys = generator.generateKeyPair();
        KeyPair nodeKeys = generator.generateKeyPair();
        ContentSigner signer =
                new JcaContentSignerBuilder("SHA256withECDSA").build(caKeys.getPrivate());
        X509v3CertificateBuilder caCertificate =
                createCertificateBuilder(CA_NAME, caKeys, caKeys)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        GeneralName[] nodeNames = {
            new GeneralName(GeneralName.dNSName, Credentials.NODE_NAME),
            new GeneralName(GeneralName.dNSName, "localhost"),
            new GeneralName(GeneralName.iPAddress, "127.0.0.1"),
            new GeneralName(GeneralName.iPAddress, "::1")
        };
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder nodeCertificate =
                createCertificateBuilder(
                                new X500Name("CN=" + Credentials.NODE_NAME), nodeKeys, caKeys)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                        .addExtension(
                                Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                        .addExtension(
                                Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                        .addExtension(
                                Extension.subjectAlternativeName,
                                false,
                                new GeneralNames(nodeNames));
        writePemFile(
                directory.resolve(Credentials.CA_CERTIFICATE_FILE),
                "CERTIFICATE",
                caCertificate.build(signer).getEncoded());
        writePemFile(
                directory.resolve(Credentials.NODE_CERTIFICATE_FILE),
                "CERTIFICATE",
                nodeCertificate.build(signer).getEncoded());
        writePemFile(
                directory.resolve(Credentials.NODE_KEY_FILE),
                "PRIVATE KEY",
                nodeKeys.getPrivate().getEncoded());
    }

    private static X509v3CertificateBuilder createCertificateBuilder(
            X500Name subject, KeyPair subjectKeys, KeyPair caKeys)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        CA_NAME,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        subjectKeys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        extensions.createSubjectKeyIdentifier(subjectKeys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(caKeys.getPublic()));
    }

    private static void writePemFile(Path file, String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        writePrivateFile(file, text.toString());
    }

    private static void writePrivateFile(Path file, String text) throws IOException {
        LocalFiles.replaceFile(file, text.getBytes(UTF_8));
    }
}
