package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Command;
import wulan.server.security.CertificateAuthority;

/** Checks the commands of the operator's manual. */
class InstallationCommandsTest {
  private static final Path HOME = Path.of(System.getProperty("wulan.home"));

  @ParameterizedTest
  @ValueSource(strings = {"docs/operations.md", "docs/security.md"})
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

    assertThat(findText("docs/operations.md", "tar -xzf wulan-search-(.*)\\.tar\\.gz"))
        .isEqualTo(version);
    assertThat(Wulan.class.getAnnotation(Command.class).version())
        .containsExactly("Wulan Search " + version);
  }

  private static String findText(String file, String pattern) throws IOException {
    Matcher matcher = Pattern.compile(pattern).matcher(Files.readString(HOME.resolve(file)));
    assertThat(matcher.find()).as("%s in %s", pattern, file).isTrue();
    return matcher.group(1);
  }
}
