package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.security.CertificateAuthority;

/** The failures for which {@code cluster start} does not wait for its timeout of 10 minutes. */
@Timeout(300)
class LauncherFailureTest {
  @TempDir Path directory;
  private final ClusterOptions options = new ClusterOptions();

  @BeforeEach
  void createOptions() throws Exception {
    options.directory = directory.resolve("cluster");
    options.masterCount = 0;
    options.dataNodeCount = 1;
    options.heapSize = "256m";
    options.firstHttpPort = TestCluster.findFreePortRange(2);
  }

  @AfterEach
  void stopCluster() throws Exception {
    if (Files.exists(Manifest.getPath(options.directory))) {
      Manifest.readManifest(options.directory).killAll();
    }
  }

  @Test
  void reportsACertificateThatLacksTheHost() throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory.resolve("certs"));
    var _ = authority.createFiles(List.of("*.search.example.com"), Duration.ofDays(1));
    options.securityDirectory = authority.getNodeDirectory().path();

    assertThatThrownBy(() -> ClusterLauncher.startCluster(options))
        .hasMessageContaining("--hosts has this host");
  }

  @Test
  void refusesANewPortForTheMasterOfSeveralNodes() throws Exception {
    options.dataNodeCount = 2;
    Manifest manifest = ClusterLauncher.startCluster(options);
    TestCluster.waitUntil(
        () -> Files.exists(Path.of(manifest.nodes().getLast().dataDirectory(), "cluster/applied")));
    manifest.killAll();
    options.firstHttpPort = TestCluster.findFreePortRange(2);

    assertThatThrownBy(() -> ClusterLauncher.startCluster(options))
        .hasMessageContainingAll("--http-port", manifest.nodes().getFirst().http());
    assertThat(Manifest.readManifest(options.directory)).isEqualTo(manifest);
  }

  @Test
  void startsAtTheRealPortAfterAnAbandonedStartAtAnother() throws Exception {
    options.dataNodeCount = 2;
    int realPort = options.firstHttpPort;
    Manifest manifest = ClusterLauncher.startCluster(options);
    TestCluster.waitUntil(
        () -> Files.exists(Path.of(manifest.nodes().getLast().dataDirectory(), "cluster/applied")));
    manifest.killAll();
    options.firstHttpPort = TestCluster.findFreePortRange(2);
    Manifest.planCluster(options).writeManifest(options.directory);
    options.firstHttpPort = TestCluster.findFreePortRange(2);
    assertThatThrownBy(() -> ClusterLauncher.startCluster(options))
        .hasMessageContaining(manifest.nodes().getFirst().http());
    options.firstHttpPort = realPort;

    assertThat(ClusterLauncher.startCluster(options).nodes()).hasSize(2);
  }

  @Test
  void startsTheOnlyNodeAtANewPort() throws Exception {
    ClusterLauncher.startCluster(options).killAll();
    options.firstHttpPort = TestCluster.findFreePortRange(1);

    assertThat(ClusterLauncher.startCluster(options).nodes().getFirst().findProcess()).isPresent();
  }
}
