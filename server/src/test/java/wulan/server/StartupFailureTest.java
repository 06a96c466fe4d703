package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.rest.cat.CatRoutes;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeProcess;

class StartupFailureTest {
  /** The node loads {@link CatRoutes} after it has started its non-daemon threads. */
  @Test
  void processExitsAfterALinkageError(@TempDir Path directory) throws Exception {
    Path classes = directory.resolve("classes");
    Path classFile = classes.resolve(CatRoutes.class.getName().replace('.', '/') + ".class");
    Files.createDirectories(classFile.getParent());
    Files.createFile(classFile);
    ClusterOptions options = new ClusterOptions();
    options.directory = directory;
    options.masterCount = 0;
    options.dataNodeCount = 1;
    options.heapSize = "256m";
    options.firstHttpPort = TestCluster.findFreePortRange(1);
    options.classPath = classes + File.pathSeparator + options.classPath;
    NodeProcess node = Manifest.planCluster(options).nodes().getFirst();

    Process process = node.startProcess();

    try {
      assertThat(process.waitFor(Duration.ofMinutes(1))).as("whether the process exited").isTrue();
      assertThat(process.exitValue()).isOne();
      assertThat(Path.of(node.logFile())).content().contains("ClassFormatError");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
