package wulan.server;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** The {@code curl} commands of a page of the manual, which tests send as they are written. */
final class ManualRequests {
  private static final Pattern CURL_COMMAND =
      Pattern.compile(
          "^ {4}curl (?:-X (\\w+) )?\"\\$WULAN_URL([^\"]*)\"(?: --json '([^']*)')?",
          Pattern.MULTILINE);

  private ManualRequests() {}

  /** Sends the commands of {@code page} in order, and returns their successful responses. */
  static List<JsonNode> sendRequests(TestCluster cluster, String page) throws IOException {
    return CURL_COMMAND
        .matcher(Files.readString(Path.of("..", "docs", page)))
        .results()
        .map(
            command ->
                cluster.sendOk(
                    Objects.requireNonNullElse(command.group(1), "GET"),
                    command.group(2),
                    command.group(3)))
        .toList();
  }
}
