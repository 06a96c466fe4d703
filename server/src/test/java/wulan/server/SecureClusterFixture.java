package wulan.server;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;
import wulan.runtime.network.NodeAddress;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeClient;
import wulan.server.security.CertificateAuthority;

/** Starts node processes with TLS and an admin credential for each test. */
abstract class SecureClusterFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  CertificateAuthority authority;
  String adminCredential;
  Manifest manifest;

  @BeforeEach
  void createCertificates() throws IOException {
    authority = new CertificateAuthority(directory.resolve("certs"));
    adminCredential =
        "admin:" + authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(1)).orElseThrow();
  }

  @AfterEach
  void stopCluster() {
    if (manifest != null) {
      manifest.killAll();
    }
  }

  Manifest startNodes(
      String name, int nodeCount, CertificateAuthority issuer, List<NodeAddress> masters)
      throws Exception {
    ClusterOptions options = new ClusterOptions();
    options.directory = directory.resolve(name);
    options.masterCount = 0;
    options.dataNodeCount = nodeCount;
    options.heapSize = "256m";
    options.host = "127.0.0.1";
    options.firstHttpPort = TestCluster.findFreePortRange(nodeCount);
    options.securityDirectory = issuer.getNodeDirectory().path();
    options.masterAddresses = masters;
    options.noWait = true;
    return ClusterLauncher.startCluster(options);
  }

  NodeClient.Response sendRequest(String credential, String method, String path, String body)
      throws Exception {
    return new NodeClient(authority.getNodeDirectory().getCaCertificate(), credential)
        .sendRequest(
            method,
            manifest.nodes().getLast().http() + path,
            body == null ? null : Json.parseJson(body),
            TIMEOUT);
  }

  void startCluster(int nodeCount) throws Exception {
    manifest = startNodes("cluster", nodeCount, authority, List.of());
    NodeClient client =
        new NodeClient(authority.getNodeDirectory().getCaCertificate(), adminCredential);
    TestCluster.waitUntilStarted(
        manifest.nodes(),
        () ->
            client
                .fetchHealth(manifest.nodes().getLast())
                .map(health -> health.path("number_of_nodes").asInt() == nodeCount)
                .orElse(false));
  }

  String createCredential(String name, String grants) throws Exception {
    return name
        + ":"
        + sendRequest(adminCredential, "PUT", "/_security/credentials/" + name, grants)
            .body()
            .required("secret")
            .asText();
  }
}
