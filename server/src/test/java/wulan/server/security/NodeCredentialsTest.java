package wulan.server.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCredentialsTest {
  @TempDir Path directory;

  private CertificateAuthority authority;
  private Path installedDirectory;
  private NodeCredentials credentials;
  private Instant firstExpiry;

  @BeforeEach
  void installFiles() throws IOException {
    authority = new CertificateAuthority(directory.resolve("certs"));
    authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(1));
    installedDirectory = Files.createDirectory(directory.resolve("installed"));
    copyFiles(authority, "ca.pem", "node.pem", "node-key.pem", "admin.sha256");
    credentials = new NodeCredentials(new SecurityDirectory(installedDirectory));
    firstExpiry = credentials.getCertificateExpiry();
  }

  @Test
  void adoptsARenewedCertificateOnlyWithItsKey() throws IOException {
    authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(90));

    copyFiles(authority, "node.pem");
    assertThat(reloadExpiry()).isEqualTo(firstExpiry);

    copyFiles(authority, "node-key.pem");
    assertThat(reloadExpiry()).isAfter(firstExpiry.plus(Duration.ofDays(88)));
  }

  @Test
  void keepsItsCertificateInsteadOfOneOfAnotherAuthority() throws IOException {
    CertificateAuthority other = new CertificateAuthority(directory.resolve("other"));
    other.createFiles(List.of("127.0.0.1"), Duration.ofDays(90));
    copyFiles(other, "node.pem", "node-key.pem");

    assertThat(reloadExpiry()).isEqualTo(firstExpiry);
  }

  @Test
  void keepsItsContentsWhileAFileIsEmptyOrMissing() throws IOException {
    String hash = credentials.getAdminSecretHash();
    authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(90));
    for (String name : List.of("ca.pem", "node.pem", "node-key.pem", "admin.sha256")) {
      copyFiles(authority, "ca.pem", "node.pem", "node-key.pem", "admin.sha256");
      Files.writeString(installedDirectory.resolve(name), "");
      assertThat(reloadExpiry()).as(name).isEqualTo(firstExpiry);
      Files.delete(installedDirectory.resolve(name));
      assertThat(reloadExpiry()).as(name).isEqualTo(firstExpiry);
    }
    assertThat(credentials.getAdminSecretHash()).isEqualTo(hash);
  }

  @Test
  void retriesUnchangedFilesAfterATransientFailure() throws Exception {
    authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(90));
    copyFiles(authority, "node.pem", "node-key.pem");
    // With a named pipe, the first read of the file succeeds, and the second finds no file.
    Path file = installedDirectory.resolve("admin.sha256");
    byte[] content = Files.readAllBytes(file);
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    CompletableFuture<Instant> failedReload = CompletableFuture.supplyAsync(this::reloadExpiry);
    try (OutputStream pipe = Files.newOutputStream(file)) {
      Files.delete(file);
      pipe.write(content);
    }
    assertThat(failedReload.join()).isEqualTo(firstExpiry);

    Files.write(file, content);

    assertThat(reloadExpiry()).isAfter(firstExpiry);
  }

  @Test
  void readsTheHashAsEditorsSaveItOrNamesItsFile() throws IOException {
    String hash = credentials.getAdminSecretHash();
    SecurityDirectory installed = new SecurityDirectory(installedDirectory);
    Path file = installedDirectory.resolve("admin.sha256");
    for (String text :
        List.of("\uFEFF" + hash + "\r\n", hash + "  -\n", hash.toUpperCase(Locale.ROOT))) {
      Files.writeString(file, text);
      assertThat(new NodeCredentials(installed).getAdminSecretHash()).isEqualTo(hash);
    }
    for (byte[] content : List.of(new byte[0], hash.getBytes(StandardCharsets.UTF_16))) {
      Files.write(file, content);
      assertThatThrownBy(() -> new NodeCredentials(installed))
          .hasMessageContaining(file.toString());
    }
  }

  private Instant reloadExpiry() {
    credentials.reloadIfChanged();
    return credentials.getCertificateExpiry();
  }

  private void copyFiles(CertificateAuthority source, String... names) throws IOException {
    for (String name : names) {
      Files.copy(
          source.getNodeDirectory().path().resolve(name),
          installedDirectory.resolve(name),
          REPLACE_EXISTING);
    }
  }

  @Test
  void readsPemFilesWhoseLinesEndWithSpaces() throws IOException {
    for (String name : List.of("ca.pem", "node.pem", "node-key.pem")) {
      Path file = installedDirectory.resolve(name);
      Files.writeString(file, Files.readString(file).replaceAll("\r?\n", " \t\r\n"));
    }
    SecurityDirectory installed = new SecurityDirectory(installedDirectory);

    assertThat(new NodeCredentials(installed).getCertificateExpiry()).isEqualTo(firstExpiry);
    assertThat(SecurityDirectory.createClientContext(installed.getCaCertificate())).isNotNull();
  }
}
