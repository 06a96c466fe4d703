package wulan.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wulan.runtime.Json;

/** Creates a credential. */
@Command(
    name = "create-key",
    description =
        "Creates a credential on a cluster that runs with --security-dir, for basic authentication or as an API key, and prints its secret once.")
final class CreateKeyCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();

  @Parameters(paramLabel = "NAME", description = "The credential's name.")
  private String name = "";

  @Option(
      names = "--monitor",
      split = ",",
      paramLabel = "PATTERN",
      description =
          "Indices whose health and statistics to read; * also shows the cluster and its metrics.")
  private List<String> monitorPatterns = new ArrayList<>();

  @Option(
      names = "--read",
      split = ",",
      paramLabel = "PATTERN",
      description = "Indices to search and get from.")
  private List<String> readPatterns = new ArrayList<>();

  @Option(
      names = "--write",
      split = ",",
      paramLabel = "PATTERN",
      description = "Indices to read and write.")
  private List<String> writePatterns = new ArrayList<>();

  @Option(
      names = "--admin",
      split = ",",
      paramLabel = "PATTERN",
      description = "Indices to manage; * also manages the cluster.")
  private List<String> adminPatterns = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, List<String>> patternsByRole =
        new TreeMap<>(
            Map.of(
                "monitor",
                monitorPatterns,
                "read",
                readPatterns,
                "write",
                writePatterns,
                "admin",
                adminPatterns));
    patternsByRole.values().removeIf(List::isEmpty);
    JsonNode grants = Json.MAPPER.valueToTree(patternsByRole);
    System.out.println(
        client
            .sendRequest("PUT", "/_security/credentials/" + AdminClient.encodeSegment(name), grants)
            .toPrettyString());
    return 0;
  }
}
