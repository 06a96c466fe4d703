package wulan.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import wulan.runtime.network.NodeAddress;

class NodeRoleTest {
  @Test
  void onlyShardCopiesPreventTheRemovalOfTheDataRole(@TempDir Path directory) throws IOException {
    NodeOptions options = new NodeOptions();
    new CommandLine(options)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(NodeAddress.class, NodeAddress::parseAddress)
        .parseArgs("--roles", "master", "--data-dir", directory.toString());
    Files.createDirectories(directory.resolve("shards/shared"));
    options.validateOptions();

    Files.createDirectories(directory.resolve("shards/0123456789ab-0"));

    assertThatThrownBy(options::validateOptions).hasMessageContaining("holds shard copies");
  }
}
