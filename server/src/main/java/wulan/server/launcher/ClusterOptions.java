package wulan.server.launcher;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wulan.runtime.network.NodeAddress;

/** The options of {@code wulan cluster start}: this machine's share of a cluster. */
public final class ClusterOptions {
  public static final int TRANSPORT_PORT_OFFSET = 500;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory for data, logs and cluster.json.")
  public Path directory = Path.of("");

  @Option(
      names = "--masters",
      paramLabel = "COUNT",
      description =
          "Dedicated masters to start. With 0 and no --master-addresses, the first data node is the master.")
  public int masterCount = 3;

  @Option(names = "--data-nodes", paramLabel = "COUNT", description = "Data nodes to start.")
  public int dataNodeCount = 3;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description =
          "The first HTTP port. Masters take the first ports, and transport ports start 500 higher.")
  public int firstHttpPort = 9200;

  @Option(names = "--heap", paramLabel = "SIZE", description = "The heap of each node.")
  public String heapSize = "1g";

  @Option(
      names = "--processors",
      paramLabel = "COUNT",
      description =
          "The processors that each node sizes its threads for; 0 shares this machine's among the data nodes.")
  public int processorCount;

  @Option(
      names = "--java-options",
      paramLabel = "OPTIONS",
      description = "Further JVM options of each node, separated by spaces.")
  public String javaOptions = "";

  @Option(
      names = "--node-options",
      paramLabel = "OPTIONS",
      description = "Further `wulan node` options of each node, separated by spaces.")
  public String nodeOptions = "";

  @Option(
      names = "--host",
      description = "The address at which clients and other machines reach these nodes.")
  public String host = "127.0.0.1";

  @Option(
      names = "--bind-host",
      paramLabel = "HOST",
      description = "The address to listen on, if it differs from --host.")
  public @Nullable String bindHost;

  @Option(
      names = "--master-addresses",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The transport addresses of all masters, for a cluster on several machines.")
  public List<NodeAddress> masterAddresses = new ArrayList<>();

  @Option(
      names = "--name-prefix",
      paramLabel = "TEXT",
      description = "Makes node names unique among machines.")
  public String namePrefix = "";

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "ZONE",
      description = "Zones, given to the nodes in turn.")
  public List<String> zones = new ArrayList<>();

  @Option(
      names = "--security-dir",
      paramLabel = "DIR",
      description =
          "Turns on TLS and authentication. Waiting for the nodes then needs WULAN_CREDENTIAL=NAME:SECRET.")
  public @Nullable Path securityDirectory;

  @Option(
      names = "--insecure",
      description = "Allows a non-loopback address without TLS and authentication.")
  public boolean insecure;

  @Option(
      names = "--no-wait",
      description = "Returns once the processes are started, without waiting for them to join.")
  public boolean noWait;

  /** The class path of each node. */
  public String classPath = System.getProperty("java.class.path");
}
