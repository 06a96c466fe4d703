package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.faults.cluster.TestJvm;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;

class TestJvmTest {
  @Test
  void nodesLoadTheirClassesFromTheArchive(@TempDir Path directory) throws Exception {
    assumeTrue(TestJvm.isProductInJars());
    ClusterOptions options = new ClusterOptions();
    options.directory = directory;
    TestJvm.configureNodes(options);
    options.javaOptions += " -Xlog:class+load";
    List<String> command =
        new ArrayList<>(Manifest.planCluster(options).nodes().getFirst().command());
    command.add("--help");

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(output.lines().filter(line -> line.contains(" wulan.server.NodeOptions ")))
        .singleElement()
        .asString()
        .contains("shared objects file (top)");
  }
}
