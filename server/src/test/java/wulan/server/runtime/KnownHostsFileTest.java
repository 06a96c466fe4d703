package wulan.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.network.NodeAddress;

class KnownHostsFileTest {
  @Test
  void restoresTheAddressesAndIgnoresACorruptFile(@TempDir Path directory) throws IOException {
    FileDisk disk = FileDisk.createDisk(directory);
    Map<NodeAddress, InetAddress> addresses =
        Map.of(
            new NodeAddress("first.test", 1), InetAddress.ofLiteral("127.0.0.2"),
            new NodeAddress("second.test", 2), InetAddress.ofLiteral("::1"));
    assertThat(new KnownHostsFile(disk).readAddresses()).isEmpty();

    new KnownHostsFile(disk).storeAddresses(addresses);
    assertThat(new KnownHostsFile(disk).readAddresses()).isEqualTo(addresses);

    Files.writeString(directory.resolve("hosts"), "corrupt content");
    assertThat(new KnownHostsFile(disk).readAddresses()).isEmpty();
  }
}
