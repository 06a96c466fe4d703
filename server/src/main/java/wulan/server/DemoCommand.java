package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import wulan.bench.demo.DemoScenario;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;

/** Runs the demo scenario on a temporary local cluster. */
@Command(
    name = "demo",
    showDefaultValues = true,
    description =
        "Starts 3 masters and 3 data nodes, loads listings, searches under edits, kills a node and shows that nothing was lost.")
final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "The first of six HTTP ports; transport ports start 500 higher.")
  private int firstHttpPort = 9200;

  @Option(
      names = "--exit",
      description =
          "Stops the cluster at the end. Without a terminal, that is the default; on one, the cluster runs until Enter is pressed.")
  private boolean exitAtEnd;

  @Override
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  public Integer call() throws Exception {
    ClusterOptions options = new ClusterOptions();
    options.directory = Files.createTempDirectory("wulan-demo");
    options.firstHttpPort = firstHttpPort;
    options.heapSize = "512m";
    // The demo ends before C2 pays off, and six JVMs compiling with it starve a small machine.
    options.javaOptions = "-XX:TieredStopAtLevel=1";
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    output.println("Starting 3 masters and 3 data nodes in " + options.directory);
    Manifest manifest = ClusterLauncher.startCluster(options);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> deleteCluster(manifest, options.directory)));
    List<URI> urls =
        manifest.nodes().stream()
            .filter(node -> node.roles().contains("data"))
            .map(node -> URI.create(node.http()))
            .toList();
    new NodeClient(null).disableDiskWatermarks(urls.getFirst().toString());
    boolean passed =
        new DemoScenario(urls, createControl(manifest.nodes().getLast()), output).runDemo();
    Console console = System.console();
    if (!exitAtEnd && console != null && console.isTerminal()) {
      output.println("Press Enter to stop the cluster and delete its data.");
      console.readLine();
    }
    return passed ? 0 : 1;
  }

  private static DemoScenario.NodeControl createControl(NodeProcess node) {
    return new DemoScenario.NodeControl() {
      @Override
      public String getNodeName() {
        return node.name();
      }

      @Override
      public void killNode() {
        node.killProcess();
      }

      @Override
      public void restartNode() {
        try {
          node.startProcess();
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
    };
  }

  private static void deleteCluster(Manifest manifest, Path directory) {
    manifest.killAll();
    try {
      IOUtils.rm(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
