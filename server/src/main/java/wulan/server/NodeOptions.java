package wulan.server;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wulan.runtime.NodeAddress;
import wulan.runtime.Units;

/** The options of {@code wulan node}. Each can also come from the environment or a YAML file. */
public final class NodeOptions {
  /** What a node does beside serving clients. */
  enum Role {
    MASTER,
    DATA
  }

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A YAML file of options, keyed by their names without the leading dashes.")
  @Nullable Path configFile;

  @Option(names = "--name", description = "The node's name.")
  String name = "node-0";

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      defaultValue = "master,data",
      description = "master, data or both.")
  Set<Role> roles = Set.of();

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Where the node keeps its data.")
  Path dataDirectory = Path.of("data");

  @Option(names = "--http", paramLabel = "HOST:PORT", description = "The address for clients.")
  NodeAddress httpAddress = new NodeAddress("127.0.0.1", 9200);

  @Option(
      names = "--transport",
      paramLabel = "HOST:PORT",
      description = "The address for other nodes.")
  NodeAddress transportAddress = new NodeAddress("127.0.0.1", 9700);

  @Option(
      names = "--http-bind",
      paramLabel = "HOST:PORT",
      description = "The address to listen on, if it differs from --http.")
  @Nullable NodeAddress httpBindAddress;

  @Option(
      names = "--transport-bind",
      paramLabel = "HOST:PORT",
      description = "The address to listen on, if it differs from --transport.")
  @Nullable NodeAddress transportBindAddress;

  @Option(
      names = "--masters",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "The transport addresses of all masters. Without it, this node is the only master.")
  List<NodeAddress> masterAddresses = new ArrayList<>();

  @Option(
      names = "--zone",
      description = "The failure domain. Copies of a shard go to different zones.")
  String zone = "";

  @Option(
      names = "--pid-file",
      paramLabel = "FILE",
      description = "A file for the JVM's process ID.")
  @Nullable Path pidFile;

  @Option(
      names = "--security-dir",
      paramLabel = "DIR",
      description =
          "Turns on mutual TLS between nodes and authenticated HTTPS, with the files of `wulan admin create-certificates`.")
  @Nullable Path securityDirectory;

  @Option(
      names = "--insecure",
      description = "Allows a non-loopback address without TLS and authentication.")
  boolean insecure;

  @Option(
      names = "--max-content-length",
      paramLabel = "SIZE",
      description = "The largest request body, after decompression.")
  String maxContentLength = "100mb";

  NodeAddress getHttpBindAddress() {
    return Objects.requireNonNullElse(httpBindAddress, httpAddress);
  }

  NodeAddress getTransportBindAddress() {
    return Objects.requireNonNullElse(transportBindAddress, transportAddress);
  }

  List<NodeAddress> getMasterAddresses() {
    return masterAddresses.isEmpty()
        ? List.of(transportAddress)
        : masterAddresses.stream().distinct().toList();
  }

  long getMaxBodyBytes() {
    return Units.parseBytes("--max-content-length", maxContentLength);
  }

  boolean isMasterEligible() {
    return roles.contains(Role.MASTER);
  }

  boolean isDataNode() {
    return roles.contains(Role.DATA);
  }

  /** Throws if the options contradict each other or would expose an unprotected node. */
  void validateOptions() throws UnknownHostException {
    if (name.isBlank()) {
      throw new IllegalArgumentException("--name must not be blank");
    }
    if (securityDirectory != null && !Files.isDirectory(securityDirectory)) {
      throw new IllegalArgumentException(
          "--security-dir must be the node directory of `wulan admin create-certificates`, but was "
              + securityDirectory);
    }
    if (isMasterEligible() != getMasterAddresses().contains(transportAddress)) {
      throw new IllegalArgumentException(
          isMasterEligible()
              ? "--masters "
                  + masterAddresses
                  + " must list this master's --transport "
                  + transportAddress
              : "--masters must list the masters' transport addresses, and not this data node's "
                  + transportAddress);
    }
    for (NodeAddress address : List.of(getHttpBindAddress(), getTransportBindAddress())) {
      if (!insecure && securityDirectory == null && !isLoopback(address)) {
        throw new IllegalArgumentException(
            address + " is not a loopback address; it needs --security-dir, or else --insecure");
      }
    }
  }

  static boolean isLoopback(NodeAddress address) throws UnknownHostException {
    return InetAddress.getByName(address.host()).isLoopbackAddress();
  }
}
