package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;

/** Edits and fetches listings whose large values the store keeps apart. */
class LargeListingTest {
  private static final String MAPPINGS =
      """
      "mappings": {"dynamic": false, "properties": {
        "price": {"type": "long"}, "description": {"type": "text"}, "photo": {"type": "binary"},
        "seller": {"properties": {"name": {"type": "keyword"}, "about": {"type": "text", "store": true}}},
        "offers": {"type": "nested", "properties": {"amount": {"type": "long"}}}}}""";

  private TestCluster cluster;
  private final ObjectNode listing = Json.createObject();

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    byte[] photo = new byte[110_000];
    new Random(1).nextBytes(photo);
    listing.put("price", 1).put("description", "honda " + "motor bekas ".repeat(200));
    listing.put("photo", Base64.getEncoder().encodeToString(photo));
    listing.put("notes", "garansi " + "catatan ".repeat(300));
    listing.putObject("seller").put("name", "budi").put("about", "dealer " + "resmi ".repeat(300));
    for (int amount = 0; amount < 100; amount++) {
      listing.withArrayProperty("offers").addObject().put("amount", amount);
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void editsKeepEveryOtherValueStoredAndSearchableOnBothCopies() throws IOException {
    createIndex(1);
    for (int price = 2; price < 150; price++) {
      listing.put("price", price);
      if (price % 2 == 0) {
        cluster.sendOk("POST", "/ads/_update/1", "{\"doc\":{\"price\":" + price + "}}");
      } else {
        cluster.sendOk("PUT", "/ads/_doc/1", listing.toString());
      }
    }
    assertThat(sumValueBytes(0) + sumValueBytes(1)).isBetween(200_000L, 300_000L);
    assertThat(
            cluster
                .sendRequest("GET", "/_cat/indices/ads?h=store.size&bytes=b", null)
                .body()
                .strip())
        .asInt()
        .isGreaterThan(200_000);

    String about = "pribadi " + "baru ".repeat(300);
    assertThat(updateListing("{\"seller.about\":\"" + about + "\"}")).isEqualTo("updated");
    assertThat(updateListing("{\"seller\":{\"about\":\"" + about + "\"}}")).isEqualTo("noop");
    assertThat(updateListing("{\"photo\":" + listing.get("photo") + "}")).isEqualTo("noop");
    listing.withObjectProperty("seller").put("about", about);
    assertListingOnBothCopies("seller.about:pribadi AND description:honda AND price:149");

    assertThat(updateListing("{\"photo\":\"\"}")).isEqualTo("updated");
    listing.put("photo", "");
    cluster.sendOk("PUT", "/ads/_mapping", "{\"properties\":{\"notes\":{\"type\":\"text\"}}}");
    listing.put("price", 7);
    assertThat(
            cluster
                .sendOk("POST", "/ads/_update/1?_source=true", "{\"doc\":{\"price\":7}}")
                .at("/get/_source"))
        .isEqualTo(listing);
    assertListingOnBothCopies("notes:garansi AND price:7");
  }

  /** The photo is corrupt, so any request that read it would fail. */
  @Test
  void requestsReadOnlyTheValuesThatTheyNeedAndAWholeWriteReplacesACorruptOne() throws IOException {
    createIndex(0);
    cluster.sendOk("POST", "/ads/_flush", null);
    corruptPhoto();

    assertThat(searchHit("\"_source\":[\"price\",\"seller.ab*\"]").at("/_source/seller/about"))
        .isEqualTo(listing.at("/seller/about"));
    assertThat(searchHit("\"_source\":{\"excludes\":[\"photo\"]}").get("_source"))
        .isEqualTo(listing.deepCopy().without("photo"));
    assertThat(searchHit("\"_source\":[\"*.amount\"]").at("/_source/offers")).hasSize(100);
    assertThat(
            searchHit("\"_source\":false,\"fields\":[\"description\"]").at("/fields/description/0"))
        .isEqualTo(listing.get("description"));
    assertThat(searchHit("\"stored_fields\":[\"seller.about\"]").at("/fields/seller.about/0"))
        .isEqualTo(listing.at("/seller/about"));
    assertThat(
            searchHit(
                    "\"_source\":[\"price\"],\"query\":{\"match\":{\"description\":\"honda\"}},"
                        + "\"highlight\":{\"fields\":{\"description\":{}}}")
                .at("/highlight/description/0")
                .asText())
        .startsWith("<em>honda</em> motor");
    assertThat(
            searchHit(
                    "\"_source\":false,\"query\":{\"nested\":{\"path\":\"offers\",\"inner_hits\":{},"
                        + "\"query\":{\"term\":{\"offers.amount\":42}}}}")
                .at("/inner_hits/offers/hits/hits/0/_source/amount")
                .asInt())
        .isEqualTo(42);
    assertThat(cluster.sendOk("GET", "/ads/_source/1?_source_excludes=photo", null))
        .isEqualTo(listing.deepCopy().without("photo"));
    JsonNode documents =
        cluster.sendOk(
            "POST",
            "/ads/_mget",
            "{\"docs\":[{\"_id\":\"1\",\"_source\":[\"notes\"]},{\"_id\":\"1\",\"_source\":[\"offers\"]}]}");
    assertThat(documents.at("/docs/0/_source")).isEqualTo(listing.deepCopy().retain("notes"));
    assertThat(documents.at("/docs/1/_source")).isEqualTo(listing.deepCopy().retain("offers"));
    assertThat(updateListing("{\"price\":2}")).isEqualTo("updated");

    assertThat(cluster.sendRequest("GET", "/ads/_doc/1", null).body())
        .contains("corrupt_index_exception");
    cluster.sendOk("PUT", "/ads/_doc/1", listing.toString());
    assertThat(cluster.sendOk("GET", "/ads/_source/1", null)).isEqualTo(listing);
  }

  private void createIndex(int replicaCount) {
    cluster.sendOk(
        "PUT",
        "/ads",
        "{\"settings\":{\"number_of_replicas\":" + replicaCount + "}," + MAPPINGS + "}");
    cluster.waitForGreen();
    cluster.sendOk("PUT", "/ads/_doc/1?refresh", listing.toString());
  }

  private String updateListing(String partial) {
    return cluster
        .sendOk("POST", "/ads/_update/1", "{\"doc\":" + partial + "}")
        .get("result")
        .asText();
  }

  private JsonNode searchHit(String members) {
    return cluster.sendOk("POST", "/ads/_search", "{" + members + "}").at("/hits/hits/0");
  }

  private void assertListingOnBothCopies(String query) {
    for (int node = 0; node < 2; node++) {
      String path = "/ads/_search?preference=_only_local&q=" + query.replace(' ', '+');
      assertThat(cluster.sendOk(node, "GET", path, null).at("/hits/hits/0/_source"))
          .isEqualTo(listing);
    }
  }

  private void corruptPhoto() throws IOException {
    for (int node = 0; node < 2; node++) {
      for (Path file : listValueFiles(node)) {
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, 50_000, 50_010, (byte) 0);
        Files.write(file, content, StandardOpenOption.WRITE);
      }
    }
  }

  private long sumValueBytes(int node) throws IOException {
    return listValueFiles(node).stream().mapToLong(path -> path.toFile().length()).sum();
  }

  private List<Path> listValueFiles(int node) throws IOException {
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(node).resolve("shards"))) {
      return paths.filter(path -> path.getFileName().toString().startsWith("values-")).toList();
    }
  }
}
