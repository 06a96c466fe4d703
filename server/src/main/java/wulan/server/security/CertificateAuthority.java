package wulan.server.security;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import wulan.rest.security.Secrets;

/**
 * Writes a cluster's certificates. {@code directory/ca-key.pem} stays with the operator, and {@code
 * directory/node} is the {@link SecurityDirectory} to copy to every machine.
 */
public record CertificateAuthority(Path directory) {
  private static final String CA_KEY = "ca-key.pem";
  private static final Duration CA_VALIDITY = Duration.ofDays(20 * 365);

  public SecurityDirectory getNodeDirectory() {
    return new SecurityDirectory(directory.resolve("node"));
  }

  /**
   * Issues a node certificate for {@code hosts}, from the existing CA if there is one. Returns the
   * admin secret if it had to generate one; only its hash is written.
   */
  public Optional<String> createFiles(List<String> hosts, Duration validity) throws IOException {
    Path nodePath = Files.createDirectories(getNodeDirectory().path());
    try {
      if (!Files.exists(directory.resolve(CA_KEY))) {
        if (Files.exists(getNodeDirectory().getCaCertificate())) {
          throw new IOException(directory + " has a CA certificate but not its key " + CA_KEY);
        }
        createAuthority();
      }
      issueNodeCertificate(nodePath, hosts, validity);
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IOException("cannot create certificates: " + exception.getMessage(), exception);
    }
    Path hashFile = nodePath.resolve(SecurityDirectory.ADMIN_HASH);
    if (Files.exists(hashFile)) {
      return Optional.empty();
    }
    String secret = Secrets.generateSecret();
    Files.writeString(hashFile, Secrets.hashSecret(secret) + "\n");
    return Optional.of(secret);
  }

  private void createAuthority()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeys();
    X500Name name = new X500Name("CN=Wulan Search CA");
    X509v3CertificateBuilder builder =
        startCertificate(name, name, keys, CA_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writePrivateKey(directory.resolve(CA_KEY), keys.getPrivate());
    Files.writeString(
        getNodeDirectory().getCaCertificate(),
        formatPem(signCertificate(builder, keys.getPrivate())));
  }

  private void issueNodeCertificate(Path nodePath, List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X509CertificateHolder authority =
        (X509CertificateHolder) readPem(getNodeDirectory().getCaCertificate());
    PrivateKey authorityKey =
        new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) readPem(directory.resolve(CA_KEY)));
    GeneralName[] names =
        hosts.stream()
            .map(String::strip)
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        startCertificate(
                authority.getSubject(), new X500Name("CN=Wulan Search node"), keys, validity)
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }));
    writePrivateKey(nodePath.resolve(SecurityDirectory.NODE_KEY), keys.getPrivate());
    Files.writeString(
        nodePath.resolve(SecurityDirectory.NODE_CERTIFICATE),
        formatPem(signCertificate(builder, authorityKey)));
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    // Valid since yesterday, for machines whose clocks are behind.
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(120, new SecureRandom()),
            Date.from(now.minus(Duration.ofDays(1))),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws OperatorCreationException {
    return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, formatPem(new JcaPKCS8Generator(key, null)));
  }

  private static Object readPem(Path file) throws IOException {
    try (Reader reader = Files.newBufferedReader(file)) {
      return new PEMParser(reader).readObject();
    }
  }

  private static String formatPem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }
}
