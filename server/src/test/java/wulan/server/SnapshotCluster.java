package wulan.server;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A cluster with the {@code fs} repository {@code backups}, and the requests of its tests. */
final class SnapshotCluster implements AutoCloseable {
  final TestCluster cluster;
  final Path repositoryPath;

  SnapshotCluster(Path directory, int nodeCount) throws IOException {
    repositoryPath = Files.createDirectory(directory.resolve("repositories"));
    cluster = new TestCluster(directory, nodeCount, "--repository-path", repositoryPath.toString());
    registerRepository("backups", "'location':'backups'");
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  JsonNode send(int expectedStatus, String method, String path, String body) {
    return cluster.sendExpecting(expectedStatus, method, path, body);
  }

  void registerRepository(String name, String settings) {
    send(200, "PUT", "/_snapshot/" + name, "{'type':'fs','settings':{" + settings + "}}");
  }

  /** Creates an index of two shards without replicas, with the document {@code first}. */
  void createIndex(String name, String aliases) {
    send(
        200,
        "PUT",
        "/" + name,
        "{'settings':{'number_of_shards':2,'number_of_replicas':0},'aliases':{" + aliases + "}}");
    writeDocument(name, "first");
    cluster.waitForGreen();
  }

  /** Returns the index that has taken the write. */
  String writeDocument(String target, String id) {
    return send(201, "PUT", "/" + target + "/_doc/" + id, "{'price':1}").path("_index").asText();
  }

  List<String> listIds(String target) {
    return send(200, "GET", "/" + target + "/_search", null)
        .at("/hits/hits")
        .valueStream()
        .map(hit -> hit.path("_id").asText())
        .sorted()
        .toList();
  }

  /** Returns the names of all indices, also of closed and hidden ones. */
  List<String> listIndices() {
    return send(200, "GET", "/_cat/indices?format=json&expand_wildcards=all", null)
        .findValuesAsText("index");
  }

  /** {@code snapshot} is {@code repository/name}. */
  JsonNode takeSnapshot(String snapshot, String indices) {
    return send(
            200,
            "PUT",
            "/_snapshot/" + snapshot + "?wait_for_completion=true",
            "{'indices':'" + indices + "'}")
        .path("snapshot");
  }

  List<String> listSnapshots(String repository) {
    return send(200, "GET", "/_snapshot/" + repository + "/_all", null)
        .findValuesAsText("snapshot");
  }

  /** Returns the number of failed shards. */
  int restoreSnapshot(String snapshot, String body) {
    return send(200, "POST", "/_snapshot/" + snapshot + "/_restore?wait_for_completion=true", body)
        .requiredAt("/snapshot/shards/failed")
        .asInt();
  }

  /** While it is disabled, a restore starts but transfers nothing. */
  void enableAllocation(boolean enabled) {
    putSetting("cluster.routing.allocation.enable", enabled ? "null" : "'none'");
  }

  void putSetting(String key, String json) {
    send(200, "PUT", "/_cluster/settings", "{'persistent':{'" + key + "':" + json + "}}");
  }

  void restartMaster() throws IOException {
    cluster.stopNode(0);
    cluster.startNode(0);
  }

  List<Path> listBlobs(String location, String namePart) throws IOException {
    try (Stream<Path> paths = Files.walk(repositoryPath.resolve(location))) {
      return paths
          .filter(path -> path.getFileName().toString().contains(namePart))
          .sorted()
          .toList();
    }
  }
}
