package wulan.server.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import wulan.rest.security.CredentialGuard;
import wulan.server.security.CertificateAuthority;

/** Creates a cluster's certificates, or renews the node certificate. */
@Command(
    name = "create-certificates",
    showDefaultValues = true,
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
      defaultValue = "localhost,127.0.0.1",
      paramLabel = "HOST",
      description =
          "The names and IP addresses by which clients reach nodes; *.example.com is allowed.")
  private List<String> hosts = List.of();

  @Option(names = "--days", description = "How long the node certificate is valid.")
  private int validityDays = 825;

  @Override
  public Integer call() throws IOException {
    if (validityDays < 1) {
      throw new IllegalArgumentException("--days must be at least 1, but was " + validityDays);
    }
    CertificateAuthority authority = new CertificateAuthority(directory);
    Optional<String> adminSecret = authority.createFiles(hosts, Duration.ofDays(validityDays));
    System.err.println(
        "Copy "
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
