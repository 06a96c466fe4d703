package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmOptionsTest {
  private static final String EXCLUSION_PREFIX = "-XX:CompileCommand=exclude,";

  /** The JVM ignores an exclusion whose method was renamed. */
  @Test
  void methodsThatAreExcludedFromCompilationExist() throws Exception {
    List<String> exclusions =
        Files.readAllLines(Path.of(System.getProperty("wulan.home"), "config", "node.options"))
            .stream()
            .filter(line -> line.startsWith(EXCLUSION_PREFIX))
            .toList();

    assertThat(exclusions).isNotEmpty();
    for (String exclusion : exclusions) {
      String[] names = exclusion.substring(EXCLUSION_PREFIX.length()).split("::", 2);
      assertThat(Class.forName(names[0]).getDeclaredMethods())
          .extracting(Method::getName)
          .contains(names[1]);
    }
  }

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
