package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import wulan.runtime.network.NodeAddress;

class OptionDefaultsTest {
  @TempDir Path directory;

  private NodeOptions parseOptions(
      String config, Map<String, String> environment, String... arguments) throws IOException {
    Path file = Files.writeString(directory.resolve("wulan.yml"), config.replace("\\n", "\n"));
    NodeOptions options = new NodeOptions();
    new CommandLine(options)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(NodeAddress.class, NodeAddress::parseAddress)
        .setDefaultValueProvider(
            new OptionDefaults(
                name -> name.equals("WULAN_CONFIG") ? file.toString() : environment.get(name)))
        .parseArgs(arguments);
    return options;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"no", "off", "010", "1.10", "1e3", "0x1F", "2026-03-01", "1_000", "12:30"})
  void keepsValueAsTyped(String text) throws IOException {
    assertThat(parseOptions("zone: " + text, Map.of()).zone).isEqualTo(text);
  }

  @Test
  void readsVariablesListsAndPaths() throws IOException {
    NodeOptions options =
        parseOptions(
            """
            ---
            name: &name ${HOST}-${SLOT:-a}
            zone: *name
            cluster-name: ${LITERAL}
            roles: master, data
            masters: [127.0.0.1:1, "${SECOND}"]
            data-dir: ~/x
            insecure: yes
            ---
            """,
            Map.of("HOST", "web$1", "SECOND", "127.0.0.1:2", "LITERAL", "${HOME}"));
    assertThat(options.name).isEqualTo("web$1-a");
    assertThat(options.zone).isEqualTo("web$1-a");
    assertThat(options.clusterName).isEqualTo("${HOME}");
    assertThat(options.roles).hasSize(2);
    assertThat(options.masterAddresses).extracting(NodeAddress::port).containsExactly(1, 2);
    assertThat(options.dataDirectory).isEqualTo(Path.of(System.getProperty("user.home"), "x"));
    assertThat(options.insecure).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          masters: ${MASTERS}           | MASTERS, which is unset or empty
          security-dir: ${CERTS}/node   | CERTS, which is unset or empty
          data-dir: ${EMPTY}            | EMPTY, which is unset or empty
          zone: ${ZONE}                 | ZONE, which is unset or empty
          data-dir: $DATA               | has $DATA, which is not a complete
          name: $(POD_NAME)             | has $(POD_NAME), which is not a complete
          data-dir: /srv/${DATA         | has ${DATA, which is not a complete
          zone: ${ZONE:-${REGION:-a}}   | has ${ZONE:-}, which is not a complete
          data-dir: ${EMPTY:-$HOME}     | has ${EMPTY:-$HOME}, which is not a complete
          config: other.yml             | 'config' cannot be set in the file
          masters: []                   | 'masters' is empty
          security-dir: ""              | 'security-dir' is empty
          name: a\\n---\\nzone: b       | several YAML documents
          name: a\\nname: b             | Duplicate field 'name'
          """)
  void refusesValueThatWouldSelectADefault(String config, String expectedText) {
    assertThatThrownBy(() -> parseOptions(config, Map.of("EMPTY", "")))
        .hasMessageContaining(expectedText);
  }

  @Test
  void stripsLineEndingsFromValues() throws IOException {
    NodeOptions options =
        parseOptions("cluster-name: >\n  production\n", Map.of("WULAN_DATA_DIR", "/srv/wulan\r"));
    assertThat(options.clusterName).isEqualTo("production");
    assertThat(options.dataDirectory).isEqualTo(Path.of("/srv/wulan"));
  }

  @Test
  void refusesAnEmptyZoneOnlyIfItOverridesTheFile() throws IOException {
    assertThat(parseOptions("zone: ${ZONE:-}", Map.of()).zone).isEmpty();
    assertThat(parseOptions("name: a", Map.of("WULAN_ZONE", "")).zone).isEmpty();
    assertThat(parseOptions("zone: ${WULAN_ZONE:-}", Map.of("WULAN_ZONE", "")).zone).isEmpty();
    assertThatThrownBy(() -> parseOptions("zone: a", Map.of("WULAN_ZONE", "")))
        .hasMessageContaining("WULAN_ZONE is empty");
  }

  @Test
  void refusesEmptyVariablesAndArguments() {
    assertThatThrownBy(() -> parseOptions("name: a", Map.of("WULAN_MASTERS", "")))
        .hasMessageContaining("WULAN_MASTERS is empty");
    assertThatThrownBy(() -> parseOptions("name: a", Map.of("WULAN_DATA_DIR", "${DATA}")))
        .hasMessageContaining("DATA, which is unset");
    assertThatThrownBy(() -> parseOptions("name: a", Map.of(), "--masters", ""))
        .hasMessageContaining("--masters");
    assertThatThrownBy(() -> parseOptions("name: a", Map.of(), "--data-dir", "").validateOptions())
        .hasMessageContaining("must not be empty");
    assertThatThrownBy(
            () -> parseOptions("name: a", Map.of(), "--repository-path", "").validateOptions())
        .hasMessageContaining("--repository-path must not be empty");
  }
}
