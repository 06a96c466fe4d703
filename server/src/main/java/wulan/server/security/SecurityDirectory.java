package wulan.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * The files that secure a node: the cluster's CA certificate, a node certificate with its key, and
 * the admin secret's hash.
 */
public record SecurityDirectory(Path path) {
  static final String CA_CERTIFICATE = "ca.pem";
  static final String NODE_CERTIFICATE = "node.pem";
  static final String NODE_KEY = "node-key.pem";
  static final String ADMIN_HASH = "admin.sha256";

  private static final List<String> FILE_NAMES =
      List.of(CA_CERTIFICATE, NODE_CERTIFICATE, NODE_KEY, ADMIN_HASH);

  private static final Pattern HASH_LINE =
      Pattern.compile("\\uFEFF?\\s*+(\\p{XDigit}{64})(?: .*+)?\\s*+");

  public Path getCaCertificate() {
    return path.resolve(CA_CERTIFICATE);
  }

  /** Throws unless all files are readable and the node certificate is unexpired at {@code now}. */
  public void validateFiles(Instant now) throws IOException {
    for (String name : FILE_NAMES) {
      if (!Files.isReadable(path.resolve(name))) {
        throw new IOException(
            "cannot read "
                + path.resolve(name)
                + "; --security-dir must be the node directory of `wulan admin create-certificates`, readable by user "
                + System.getProperty("user.name"));
      }
    }
    Instant expiry = readCertificateExpiry();
    if (expiry.isBefore(now)) {
      throw new IOException(
          path.resolve(NODE_CERTIFICATE)
              + " expired at "
              + expiry
              + "; renew it with `wulan admin create-certificates`");
    }
  }

  public Instant readCertificateExpiry() throws IOException {
    return readCertificate(path.resolve(NODE_CERTIFICATE)).getNotAfter().toInstant();
  }

  /** Returns the hosts of the node certificate, or an empty list if there is no certificate. */
  public List<String> readCertificateHosts() throws IOException {
    Path file = path.resolve(NODE_CERTIFICATE);
    try {
      Collection<List<?>> names =
          Files.exists(file) ? readCertificate(file).getSubjectAlternativeNames() : null;
      return names == null
          ? List.of()
          : names.stream().map(name -> name.get(1).toString()).toList();
    } catch (CertificateException exception) {
      throw new IOException("cannot read the hosts of " + file, exception);
    }
  }

  /** Returns the text of each file. */
  List<String> readTexts() throws IOException {
    List<String> texts = new ArrayList<>();
    for (String name : FILE_NAMES) {
      texts.add(Files.readString(path.resolve(name), StandardCharsets.ISO_8859_1));
    }
    return texts;
  }

  /** The file can have a byte order mark of UTF-8, and can be a line of {@code sha256sum}. */
  public String readAdminSecretHash() throws IOException {
    Path file = path.resolve(ADMIN_HASH);
    Matcher line = HASH_LINE.matcher(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
    if (!line.matches()) {
      throw new IOException(
          file + " must hold the 64 hexadecimal digits of a SHA-256 hash, in ASCII or UTF-8");
    }
    return line.group(1).toLowerCase(Locale.ROOT);
  }

  /** Clients get the JDK's TLS, which the JDK's own updates keep secure. */
  SslContext createHttpContext() throws IOException {
    return createServerBuilder().sslProvider(SslProvider.JDK).build();
  }

  /**
   * Both ends must present a certificate of the cluster's own CA, which is what makes a node a
   * member. Nodes use BoringSSL if it is available; see journal/decisions/file-transfer.md.
   */
  SslContext createServerContext() throws IOException {
    return createServerBuilder()
        .trustManager(readCertificates(getCaCertificate()))
        .clientAuth(ClientAuth.REQUIRE)
        .protocols("TLSv1.3")
        .build();
  }

  SslContext createClientContext() throws IOException {
    return loadNodeKey(SslContextBuilder.forClient()::keyManager)
        .trustManager(readCertificates(getCaCertificate()))
        .endpointIdentificationAlgorithm(null)
        .protocols("TLSv1.3")
        .build();
  }

  /** Returns a client context that trusts only the CA in {@code caCertificate}. */
  public static SSLContext createClientContext(Path caCertificate) throws IOException {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry("ca", readCertificate(caCertificate));
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException exception) {
      throw new IOException(
          "cannot trust the certificate " + caCertificate + ": " + exception.getMessage(),
          exception);
    }
  }

  private static X509Certificate readCertificate(Path file) throws IOException {
    return readCertificates(file).getFirst();
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(readStripped(file)).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException("the file has none");
      }
      return certificates;
    } catch (CertificateException exception) {
      throw new IOException(
          "cannot read the certificate " + file + ": " + exception.getMessage(), exception);
    }
  }

  /** The PEM parsers of the JDK and Netty refuse trailing spaces. A file in DER stays as it is. */
  private static InputStream readStripped(Path file) throws IOException {
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    String stripped = text.contains("-----BEGIN") ? text.replaceAll("(?m)[ \\t]++$", "") : text;
    return new ByteArrayInputStream(stripped.getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Passes the node's certificate chain and its key to {@code loader}. */
  private SslContextBuilder loadNodeKey(
      BiFunction<InputStream, InputStream, SslContextBuilder> loader) throws IOException {
    Path certificate = path.resolve(NODE_CERTIFICATE);
    Path key = path.resolve(NODE_KEY);
    try {
      return loader.apply(readStripped(certificate), readStripped(key));
    } catch (IllegalArgumentException exception) {
      throw new IOException(
          "cannot load %s with %s: %s".formatted(certificate, key, exception.getMessage()),
          exception);
    }
  }

  private SslContextBuilder createServerBuilder() throws IOException {
    return loadNodeKey(SslContextBuilder::forServer);
  }
}
