package wulan.faults.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.server.Wulan;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;

/**
 * The JVM options of nodes in tests. The nodes share a class data archive, which nearly halves the
 * CPU time of a start. The JVM writes one only if the product's modules are jars, as in {@code
 * verify}. Thread-safe.
 */
public final class TestJvm {
  private static @Nullable Path archive;

  private TestJvm() {}

  public static synchronized void configureNodes(ClusterOptions options)
      throws IOException, InterruptedException {
    if (archive == null) {
      archive = createArchive();
    }
    setOptions(options, Files.exists(archive) ? "-XX:SharedArchiveFile=" + archive : "");
  }

  private static void setOptions(ClusterOptions options, String archiveOption) {
    options.heapSize = "256m";
    options.processorCount = 2;
    options.javaOptions = "-XX:TieredStopAtLevel=1 " + archiveOption;
    // The JVM refuses an archive if the class path has a directory, as that of the tests is.
    if (isProductInJars() && options.classPath.equals(System.getProperty("java.class.path"))) {
      options.classPath =
          Arrays.stream(options.classPath.split(File.pathSeparator))
              .filter(entry -> !Files.isDirectory(Path.of(entry)))
              .collect(Collectors.joining(File.pathSeparator));
    }
  }

  public static boolean isProductInJars() {
    return Wulan.class
        .getProtectionDomain()
        .getCodeSource()
        .getLocation()
        .getPath()
        .endsWith(".jar");
  }

  /** Archives the classes that a node loads for a few requests. */
  private static Path createArchive() throws IOException, InterruptedException {
    ClusterOptions options = new ClusterOptions();
    options.directory = Files.createTempDirectory("wulan-classes");
    options.masterCount = 0;
    options.dataNodeCount = 2;
    Path file = Path.of(options.directory + ".jsa");
    file.toFile().deleteOnExit();
    setOptions(options, "-XX:ArchiveClassesAtExit=" + file);
    try (PortBlock ports = PortBlock.reservePorts()) {
      options.firstHttpPort = ports.firstPort();
      Manifest manifest = ClusterLauncher.startCluster(options);
      try {
        NodeProcess node = manifest.nodes().getFirst();
        NodeClient client = node.createClient();
        for (String path : List.of("_doc/1?refresh", "_search?q=size:1")) {
          client.sendRequest(
              "POST",
              node.http() + "/listings/" + path,
              Json.parseJson("{\"size\":1}"),
              Duration.ofMinutes(1));
        }
        ProcessHandle process = node.findProcess().orElseThrow();
        process.destroy();
        process.onExit().join();
      } finally {
        manifest.killAll();
      }
    }
    IOUtils.rm(options.directory);
    return file;
  }
}
