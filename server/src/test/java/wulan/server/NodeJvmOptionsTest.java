package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "-XX:ActiveProcessorCount=1, Using G1",
    "-XX:MaxRAM=1g, Using G1",
    "-XX:+UseParallelGC, Using Parallel"
  })
  void nodeUsesG1UnlessTheUserChoosesACollector(String userOption, String expectedLine)
      throws Exception {
    Path configDirectory = Path.of(System.getProperty("wulan.home"), "config");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + configDirectory.resolve("jvm.options"),
                "@" + configDirectory.resolve("node.options"),
                userOption,
                "-Xlog:gc",
                "-version")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains(expectedLine);
    assertThat(process.waitFor()).isZero();
  }
}
