package wulan.server.runtime;

import java.io.IOException;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.Since;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.RecordFile;
import wulan.runtime.network.NodeAddress;

/**
 * Keeps the last IP address of each peer's host name, so that the node can start while the name
 * server is down. It is only a cache, so its failures are logged. One thread at a time.
 */
final class KnownHostsFile {
  private static final Logger LOG = LoggerFactory.getLogger(KnownHostsFile.class);

  @Since(5)
  record Host(NodeAddress address, String ipAddress) {}

  @Since(5)
  record Content(List<Host> hosts) {}

  private final RecordFile<Content> file;
  private Map<NodeAddress, InetAddress> lastAddresses = Map.of();

  KnownHostsFile(Disk disk) {
    file = new RecordFile<>(disk, "hosts", Content.class);
  }

  /** Blocks. */
  Map<NodeAddress, InetAddress> readAddresses() {
    Map<NodeAddress, InetAddress> addresses = new HashMap<>();
    try {
      Content content = file.readRecord();
      for (Host host : content == null ? List.<Host>of() : content.hosts) {
        addresses.put(host.address, InetAddress.ofLiteral(host.ipAddress));
      }
    } catch (IOException | RuntimeException exception) {
      LOG.warn("cannot read the IP addresses of the other nodes: {}", exception.toString());
    }
    lastAddresses = addresses;
    return addresses;
  }

  /** Writes {@code addresses} if they have changed. Blocks. */
  void storeAddresses(Map<NodeAddress, InetAddress> addresses) {
    if (addresses.equals(lastAddresses)) {
      return;
    }
    try {
      file.writeRecord(
          new Content(
              addresses.entrySet().stream()
                  .map(entry -> new Host(entry.getKey(), entry.getValue().getHostAddress()))
                  .toList()),
          FormatVersions.getLatest()); // No earlier release reads this file.
      lastAddresses = addresses;
    } catch (IOException exception) {
      LOG.debug("cannot store the IP addresses of the other nodes: {}", exception.toString());
    }
  }
}
