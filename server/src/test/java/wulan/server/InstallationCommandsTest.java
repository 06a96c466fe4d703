package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import wulan.runtime.network.NodeAddress;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeProcess;
import wulan.server.security.CertificateAuthority;

/** Checks the commands of the operator's manual. */
class InstallationCommandsTest {
  private static final Path HOME = Path.of(System.getProperty("wulan.home"));

  @ParameterizedTest
  @ValueSource(strings = {"docs/guide/installation.md", "docs/guide/security.md"})
  void repeatedCopyInstallsARenewedCertificate(String page, @TempDir Path directory)
      throws Exception {
    String command = findText(page, "(cp -r certs/\\S+) /etc/wulan/security") + " security";
    CertificateAuthority authority = new CertificateAuthority(directory.resolve("certs"));
    for (int dayCount = 1; dayCount <= 2; dayCount++) {
      authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(dayCount));

      assertThat(
              new ProcessBuilder(command.split(" "))
                  .directory(directory.toFile())
                  .start()
                  .waitFor())
          .isZero();

      assertThat(directory.resolve("security/node.pem"))
          .hasSameBinaryContentAs(directory.resolve("certs/node/node.pem"));
    }
  }

  @Test
  void namesTheVersionOfTheBuild() throws IOException {
    String version = findText("pom.xml", "<version>(.*)</version>");

    assertThat(findText("docs/guide/installation.md", "tar -xzf wulan-search-(.*)\\.tar\\.gz"))
        .isEqualTo(version);
    assertThat(Wulan.class.getAnnotation(Command.class).version())
        .containsExactly("Wulan Search " + version);
  }

  @Test
  void launchedNodesHaveTheClusterOptionsOfTheDocumentedMasters() throws IOException {
    NodeOptions master = parseOptions(new NodeOptions(), readArguments("node"));
    List<NodeProcess> nodes =
        Manifest.planCluster(parseOptions(new ClusterOptions(), readArguments("cluster start")))
            .nodes();

    assertThat(nodes).isNotEmpty();
    for (NodeProcess node : nodes) {
      List<String> command = node.command();
      NodeOptions options =
          parseOptions(
              new NodeOptions(), command.subList(command.indexOf("node") + 1, command.size()));
      assertThat(options.clusterName).isEqualTo(master.clusterName);
      assertThat(options.masterAddresses).isEqualTo(master.masterAddresses);
      assertThat(options.securityDirectory).isEqualTo(master.securityDirectory);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"installation", "migration", "feeds", "snapshots", "security"})
  void documentedCertificateCoversEveryHostOfTheGuide(String page) throws IOException {
    List<String> certifiedHosts =
        List.of(findText("docs/guide/security.md", "--hosts '(.*?)'").split(","));

    List<String> hosts =
        Pattern.compile("(?:https://(?:\\w+:SECRET@)?|--http |--host )([\\w.-]+)")
            .matcher(Files.readString(HOME.resolve("docs/guide/" + page + ".md")))
            .results()
            .map(result -> result.group(1))
            .filter(host -> !host.equals("opensearch"))
            .toList();

    assertThat(hosts)
        .isNotEmpty()
        .allMatch(
            host ->
                certifiedHosts.contains(host)
                    || certifiedHosts.contains(host.replaceFirst("^[^.]+", "*")));
  }

  @Test
  void startScriptPassesEveryLineOfTheJavaOptions(@TempDir Path directory) throws Exception {
    for (String file : List.of("bin/wulan", "bin/find-jdk", "config/jvm.options")) {
      Files.createDirectories(directory.resolve(file).getParent());
      Files.copy(HOME.resolve(file), directory.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Files.writeString(Files.createDirectory(directory.resolve("lib")).resolve("VERSION"), "1");
    ProcessBuilder builder =
        new ProcessBuilder(directory.resolve("bin/wulan").toString()).redirectErrorStream(true);
    builder.environment().put("WULAN_JAVA_HOME", System.getProperty("java.home"));
    builder
        .environment()
        .put(
            "WULAN_JAVA_OPTIONS",
            "-XshowSettings:properties -Dfirst.line=1\n-Dsecond.line=2 -version");

    Process process = builder.start();

    assertThat(process.getInputStream().readAllBytes())
        .asString()
        .contains("first.line = 1", "second.line = 2");
    assertThat(process.waitFor()).isZero();
  }

  /** Returns the unquoted arguments of the first example of {@code subcommand} in the manual. */
  private static List<String> readArguments(String subcommand) throws IOException {
    String text =
        findText("docs/guide/installation.md", "(?s)\n    bin/wulan " + subcommand + " (.*?)\n\n");
    return Pattern.compile("(\"[^\"]*\"|\\S)+")
        .matcher(text.replace("\\\n", ""))
        .results()
        .map(argument -> argument.group().replace("\"", ""))
        .toList();
  }

  private static <T> T parseOptions(T options, List<String> arguments) {
    new CommandLine(options)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(NodeAddress.class, NodeAddress::parseAddress)
        .parseArgs(arguments.toArray(String[]::new));
    return options;
  }

  private static String findText(String file, String pattern) throws IOException {
    Matcher matcher = Pattern.compile(pattern).matcher(Files.readString(HOME.resolve(file)));
    assertThat(matcher.find()).as("%s in %s", pattern, file).isTrue();
    return matcher.group(1);
  }
}
