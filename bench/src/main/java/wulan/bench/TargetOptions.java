package wulan.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wulan.bench.http.ClientSettings;

/** The options that name the cluster. */
final class TargetOptions {
  @Option(
      names = "--manifest",
      paramLabel = "FILE",
      description =
          "A cluster.json. Requests go to its data nodes, and CPU time is measured for all of its nodes on this machine.")
  @Nullable Path manifest;

  @Option(
      names = "--urls",
      split = ",",
      paramLabel = "URL",
      description = "The nodes that receive requests, instead of the manifest's.")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for HTTPS.")
  @Nullable Path caFile;

  @Option(
      names = "--user",
      paramLabel = "USER:PASSWORD",
      defaultValue = "${env:WULAN_BENCH_USER}",
      description = "Basic authentication. Default: the variable WULAN_BENCH_USER.")
  @Nullable String credentials;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The timeout of each request. Default: 60s.")
  Duration timeout = Duration.ofSeconds(60);

  ClientSettings readClientSettings() throws IOException {
    if (manifest == null && urls.isEmpty()) {
      throw new IllegalArgumentException("--manifest or --urls is required");
    }
    List<URI> dataNodeUrls =
        readNodes().stream()
            .filter(
                node ->
                    node.path("roles").valueStream().anyMatch(role -> role.asText().equals("data")))
            .map(node -> URI.create(node.path("http").asText()))
            .toList();
    return new ClientSettings(urls.isEmpty() ? dataNodeUrls : urls, timeout, caFile, credentials);
  }

  Map<String, Path> readPidFiles() throws IOException {
    Map<String, Path> pidFilesByNode = new TreeMap<>();
    for (JsonNode node : readNodes()) {
      pidFilesByNode.put(node.path("name").asText(), Path.of(node.path("pid_file").asText()));
    }
    return pidFilesByNode;
  }

  private List<JsonNode> readNodes() throws IOException {
    return manifest == null
        ? List.of()
        : new ObjectMapper().readTree(manifest.toFile()).path("nodes").valueStream().toList();
  }
}
