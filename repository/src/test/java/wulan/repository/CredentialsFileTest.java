package wulan.repository;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.settings.Settings;

class CredentialsFileTest {
  private static final String FILE_PROPERTY = "aws.sharedCredentialsFile";
  private static final String CONFIG_PROPERTY = "aws.configFile";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF[backup]\naws_access_key_id = key\naws_secret_access_key = secret\n",
        "[backup]\naws_access_key_id =\naws_secret_access_key = secret\n"
      })
  void namesAMalformedFileAndItsProfile(String content, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("credentials"), content);
    System.setProperty(FILE_PROPERTY, file.toString());
    System.setProperty(CONFIG_PROPERTY, directory.resolve("absent").toString());
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      Settings settings =
          Settings.EMPTY
              .withSetting("bucket", "backups")
              .withSetting("client", "backup")
              .withSetting("path_style_access", true)
              .withSetting("endpoint", "http://127.0.0.1:" + server.getLocalPort());
      RepositoryDefinition definition = new RepositoryDefinition("backups", "s3", settings);

      assertThatThrownBy(() -> new BlobStores(null).openStore(definition).listBlobs("indices"))
          .hasMessageContainingAll("[backup]", file.toString())
          .hasMessageNotContaining("= secret");
    } finally {
      System.clearProperty(FILE_PROPERTY);
      System.clearProperty(CONFIG_PROPERTY);
    }
  }
}
