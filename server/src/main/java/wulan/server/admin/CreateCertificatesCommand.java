package wulan.server.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import wulan.rest.security.CredentialGuard;
import wulan.server.security.CertificateAuthority;

/** Creates a cluster's certificates, or renews the node certificate. */
@Command(
    name = "create-certificates",
    description =
        "Creates a CA, a node certificate and the admin secret. Run again to renew the node certificate or change its hosts.")
final class CreateCertificatesCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The output directory.")
  private Path directory = Path.of("");

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description =
          "The names and IP addresses by which clients reach nodes; *.example.com is allowed. Default: those of the existing certificate, or localhost,127.0.0.1.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--days",
      showDefaultValue = Visibility.ALWAYS,
      description = "How long the node certificate is valid.")
  private int validityDays = 825;

  @Override
  public Integer call() throws IOException {
    if (validityDays < 1) {
      throw new IllegalArgumentException("--days must be at least 1, but was " + validityDays);
    }
    CertificateAuthority authority = new CertificateAuthority(directory);
    if (hosts.isEmpty()) {
      List<String> existingHosts = authority.getNodeDirectory().readCertificateHosts();
      hosts = existingHosts.isEmpty() ? List.of("localhost", "127.0.0.1") : existingHosts;
    }
    Optional<String> adminSecret = authority.createFiles(hosts, Duration.ofDays(validityDays));
    System.err.println(
        "The node certificate is for "
            + String.join(",", hosts)
            + ". Copy "
            + authority.getNodeDirectory().path()
            + " to every machine and pass it as --security-dir. Keep ca-key.pem elsewhere.");
    adminSecret.ifPresent(
        secret -> {
          System.err.println(
              "The admin credential follows. It is not stored and is not shown again.");
          System.out.println(CredentialGuard.ADMIN_NAME + ":" + secret);
        });
    return 0;
  }
}
