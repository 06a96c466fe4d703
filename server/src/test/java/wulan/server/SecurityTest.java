package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;
import wulan.runtime.network.NodeAddress;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;
import wulan.server.security.CertificateAuthority;
import wulan.server.security.SecurityDirectory;

class SecurityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  private CertificateAuthority authority;
  private String adminCredential;
  private Manifest manifest;

  @BeforeEach
  void createCertificates() throws IOException {
    authority = new CertificateAuthority(directory.resolve("certs"));
    adminCredential =
        "admin:" + authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(1)).orElseThrow();
  }

  @AfterEach
  void stopCluster() {
    if (manifest != null) {
      manifest.killAll();
    }
  }

  private Manifest startNodes(
      String name, int nodeCount, CertificateAuthority issuer, List<NodeAddress> masters)
      throws Exception {
    ClusterOptions options = new ClusterOptions();
    options.directory = directory.resolve(name);
    options.masterCount = 0;
    options.dataNodeCount = nodeCount;
    options.heapSize = "256m";
    options.host = "127.0.0.1";
    options.firstHttpPort = TestCluster.findFreePortRange(nodeCount);
    options.securityDirectory = issuer.getNodeDirectory().path();
    options.masterAddresses = masters;
    options.noWait = true;
    return ClusterLauncher.startCluster(options);
  }

  private NodeClient.Response sendRequest(
      String credential, String method, String path, String body) throws Exception {
    return new NodeClient(authority.getNodeDirectory().getCaCertificate(), credential)
        .sendRequest(
            method,
            manifest.nodes().getLast().http() + path,
            body == null ? null : Json.parseJson(body),
            TIMEOUT);
  }

  private void startCluster(int nodeCount) throws Exception {
    manifest = startNodes("cluster", nodeCount, authority, List.of());
    NodeClient client =
        new NodeClient(authority.getNodeDirectory().getCaCertificate(), adminCredential);
    TestCluster.waitUntilStarted(
        manifest.nodes(),
        () ->
            client
                .fetchHealth(manifest.nodes().getLast())
                .map(health -> health.path("number_of_nodes").asInt() == nodeCount)
                .orElse(false));
  }

  @Test
  void showsAMonitorNoDocumentAndAuditsItsRefusal() throws Exception {
    startCluster(1);
    sendRequest(adminCredential, "PUT", "/cars/_doc/1", "{\"phone\":\"0812\"}");
    String secret =
        sendRequest(
                adminCredential, "PUT", "/_security/credentials/scraper", "{\"monitor\":[\"*\"]}")
            .body()
            .path("secret")
            .asText();
    String key = "scraper:" + secret;

    for (String path :
        List.of(
            "/_cluster/health",
            "/_nodes/stats",
            "/_stats",
            "/_settings",
            "/_ui/status",
            "/_cat/shards?format=json",
            "/_snapshot")) {
      assertThat(sendRequest(key, "GET", path, null).status()).as(path).isEqualTo(200);
    }
    for (String path :
        List.of(
            "/cars/_doc/1",
            "/cars/_search?q=0812",
            "/_cat/count",
            "/_cluster/state",
            "/cars/_mapping")) {
      assertThat(sendRequest(key, "GET", path, null).status()).as(path).isEqualTo(403);
    }
    sendRequest(
        adminCredential,
        "POST",
        "/_aliases",
        "{\"actions\":[{\"remove_index\":{\"index\":\"cars\"}}]}");

    assertThat(Files.readString(Path.of(manifest.nodes().getFirst().logFile().toString())))
        .contains(
            "change: credential=\"admin\" client=127.0.0.1 method=\"PUT\" path=\"/_security/credentials/scraper\" status=200 opaque_id=\"\" detail=\"monitor:*\"",
            "refused: credential=\"scraper\" client=127.0.0.1 method=\"GET\" path=\"/cars/_doc/1\" status=403",
            "detail=\"remove_index [cars]\"")
        .doesNotContain(secret, "q=0812", "method=\"PUT\" path=\"/cars/_doc/1\"");
  }

  @Test
  void adoptsANewCertificateAndAdminSecretWithoutARestart() throws Exception {
    startCluster(1);
    Files.delete(authority.getNodeDirectory().path().resolve("admin.sha256"));
    String newCredential =
        "admin:"
            + authority
                .createFiles(List.of("127.0.0.1", "localhost"), Duration.ofDays(2))
                .orElseThrow();

    TestCluster.waitUntil(
        () ->
            Files.readString(Path.of(manifest.nodes().getFirst().logFile().toString()))
                .contains("reloaded"));
    TestCluster.waitUntil(() -> sendRequest(newCredential, "GET", "/", null).status() == 200);

    assertThat(sendRequest(adminCredential, "GET", "/", null).status()).isEqualTo(401);
    NodeClient client =
        new NodeClient(authority.getNodeDirectory().getCaCertificate(), newCredential);
    String newHostUrl = manifest.nodes().getFirst().http().replace("127.0.0.1", "localhost");
    assertThat(client.sendRequest("GET", newHostUrl + "/", null, TIMEOUT).status()).isEqualTo(200);
  }

  @Test
  void letsAFeedFindItsIndexAndAliasWithTheWriteRole() throws Exception {
    startCluster(1);
    sendRequest(adminCredential, "PUT", "/feed-1", "{\"aliases\":{\"feed\":{},\"other\":{}}}");
    String key =
        "sink:"
            + sendRequest(
                    adminCredential,
                    "PUT",
                    "/_security/credentials/sink",
                    "{\"write\":[\"feed*\"]}")
                .body()
                .path("secret")
                .asText();

    NodeClient.Response existing = sendRequest(key, "PUT", "/feed-1", null);
    assertThat(existing.body().at("/error/type").asText())
        .isEqualTo("resource_already_exists_exception");
    assertThat(sendRequest(key, "PUT", "/feed-2", null).status()).isEqualTo(403);
    assertThat(sendRequest(adminCredential, "HEAD", "/feed-2", null).status()).isEqualTo(404);
    assertThat(sendRequest(key, "GET", "/_alias/feed", null).body().toString())
        .isEqualTo("{\"feed-1\":{\"aliases\":{\"feed\":{}}}}");
    for (String path : List.of("/_alias/other", "/_alias/*", "/_alias/feed,other", "/_alias")) {
      assertThat(sendRequest(key, "GET", path, null).status()).as(path).isEqualTo(403);
    }
  }

  @Test
  void scoresSearchesOfConfinedKeyByItsOwnDocuments() throws Exception {
    startCluster(2);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"settings": {"number_of_shards": 1}, "aliases": {"seller-1": {"filter": {"term": {"seller": "own"}}}}}""");
    for (String id : List.of("1", "2")) {
      sendRequest(
          adminCredential,
          "PUT",
          "/listings/_doc/" + id,
          "{\"seller\":\"own\",\"title\":\"meja\"}");
    }
    String key =
        "seller:"
            + sendRequest(
                    adminCredential,
                    "PUT",
                    "/_security/credentials/seller",
                    "{\"read\":[\"seller-1\"]}")
                .body()
                .path("secret")
                .asText();
    List<String> expectedScores = readScores(key);
    assertThat(readScores(adminCredential)).isEqualTo(expectedScores);

    sendRequest(
        adminCredential,
        "PUT",
        "/listings/_doc/3",
        "{\"seller\":\"other\",\"title\":\"meja jati\"}");

    assertThat(readScores(key)).isEqualTo(expectedScores);
    assertThat(readScores(adminCredential)).doesNotContainAnyElementsOf(expectedScores);
  }

  @Test
  void scriptsOfConfinedKeyRevealNoOtherDocument() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"settings": {"number_of_shards": 1}, "aliases": {"seller-1": {"filter": {"wildcard": {"seller": "ow*"}}}}}""");
    for (String source :
        List.of("{\"seller\":\"other\",\"price\":777}", "{\"seller\":\"own\",\"price\":1}")) {
      sendRequest(adminCredential, "POST", "/listings/_doc?refresh=true", source);
    }
    String key =
        "seller:"
            + sendRequest(
                    adminCredential,
                    "PUT",
                    "/_security/credentials/seller",
                    "{\"read\":[\"seller-1\"]}")
                .body()
                .path("secret")
                .asText();
    String check = "if (doc.price.value > 1) { throw new Exception('' + doc.price.value) } ";

    for (String template :
        List.of(
            "{'query':{'script':{'script':'%strue'}}}",
            "{'query':{'bool':{'must_not':{'script':{'script':'%sfalse'}}}}}",
            "{'query':{'script_score':{'query':{'match_all':{}},'script':'%s1'}}}",
            "{'aggs':{'g':{'global':{},'aggs':{'s':{'sum':{'script':'%s1'}}}}}}")) {
      String body = template.replace('\'', '"').formatted(check);
      assertThat(sendRequest(adminCredential, "POST", "/listings/_search", body).body().toString())
          .contains("777");
      JsonNode response = sendRequest(key, "POST", "/seller-1/_search", body).body();
      assertThat(response.at("/hits/total/value").asInt()).as("%s", response).isOne();
    }
  }

  @Test
  void suggestsToConfinedKeyOnlyTheWordsOfItsOwnDocuments() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"settings": {"number_of_shards": 1}, "aliases": {"seller-1": {"filter": {"term": {"seller": "own"}}}}}""");
    for (String source :
        List.of(
            "{'seller':'other','title':'sepatu sepeda'}", "{'seller':'own','title':'sepeda'}")) {
      sendRequest(
          adminCredential, "POST", "/listings/_doc?refresh=true", source.replace('\'', '"'));
    }
    String key =
        "seller:"
            + sendRequest(
                    adminCredential,
                    "PUT",
                    "/_security/credentials/seller",
                    "{\"read\":[\"seller-1\"]}")
                .body()
                .path("secret")
                .asText();
    String body =
        """
        {"suggest": {"text": "sepata", "t": {"term": {"field": "title"}}, "p": {"phrase": {"field": "title"}}}}""";

    JsonNode suggestions =
        sendRequest(key, "POST", "/seller-1/_search", body).body().path("suggest");

    assertThat(suggestions.findValuesAsText("text"))
        .containsExactly("sepata", "sepeda", "sepata", "sepeda");
    assertThat(suggestions.findValuesAsText("freq")).containsExactly("1");
    for (String path : List.of("/seller-1/_termvectors/1", "/seller-1/_mtermvectors?ids=1")) {
      assertThat(sendRequest(key, "GET", path, null).status()).as(path).isEqualTo(403);
    }
    assertThat(sendRequest(adminCredential, "POST", "/listings/_search", body).body().toString())
        .contains("sepatu");
  }

  /** Returns what each kind of request through the alias seller-1 reveals of a score. */
  private List<String> readScores(String credential) throws Exception {
    String query = "{\"query\":{\"match\":{\"title\":\"meja\"}}";
    String score = "/hits/hits/0/_score";
    String promotion = "{\"promote\":" + query + ",\"positions\":[0]}}";
    JsonNode firstPage =
        sendRequest(credential, "POST", "/seller-1/_search?scroll=1m&size=1", query + "}").body();
    JsonNode pointInTimeId =
        sendRequest(credential, "POST", "/seller-1/_search/point_in_time?keep_alive=1m", null)
            .body()
            .required("pit_id");
    return Stream.of(
            firstPage.requiredAt(score),
            sendRequest(
                    credential,
                    "POST",
                    "/_search/scroll?scroll=1m",
                    "{\"scroll_id\":" + firstPage.required("_scroll_id") + "}")
                .body()
                .requiredAt(score),
            sendRequest(
                    credential,
                    "POST",
                    "/_search",
                    query + ",\"pit\":{\"id\":" + pointInTimeId + "}}")
                .body()
                .requiredAt(score),
            sendRequest(
                    credential,
                    "POST",
                    "/seller-1/_search?search_type=dfs_query_then_fetch",
                    query + "}")
                .body()
                .requiredAt(score),
            sendRequest(credential, "POST", "/seller-1/_search", promotion)
                .body()
                .requiredAt(score),
            sendRequest(credential, "POST", "/seller-1/_count?min_score=0.08", query + "}")
                .body()
                .required("count"))
        .map(JsonNode::asText)
        .toList();
  }

  @Test
  void limitsKeyOfFilteredAliasToItsDocuments() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential,
        "PUT",
        "/listings",
        """
        {"mappings": {"properties": {"seller": {"type": "keyword"}, "offers": {"type": "nested"}}},
         "aliases": {"seller-1": {"filter": {"term": {"seller": "own"}}}, "seller-all": {}}}""");
    sendRequest(adminCredential, "PUT", "/listings/_doc/1", "{\"seller\":\"own\"}");
    sendRequest(adminCredential, "PUT", "/listings/_doc/2?refresh", "{\"seller\":\"secret\"}");
    String key =
        "seller:"
            + sendRequest(
                    adminCredential,
                    "PUT",
                    "/_security/credentials/seller",
                    "{\"admin\":[\"seller-1*\"],\"write\":[\"drafts\"]}")
                .body()
                .path("secret")
                .asText();
    String terms = "{\"terms\":{\"field\":\"seller\"}}";
    for (String path :
        List.of("/seller-1/_search", "/seller-1*/_search", "/seller-1/_search?scroll=1m")) {
      assertThat(
              sendRequest(
                      key,
                      "POST",
                      path,
                      "{\"aggs\":{\"all\":{\"global\":{},\"aggs\":{\"sellers\":" + terms + "}}}}")
                  .body()
                  .toString())
          .contains("\"key\":\"own\"")
          .doesNotContain("secret");
    }
    assertThat(sendRequest(key, "GET", "/seller-1/_count", null).body().path("count").asInt())
        .isEqualTo(1);
    String pointInTime =
        sendRequest(key, "POST", "/seller-1/_search/point_in_time?keep_alive=1m", null)
            .body()
            .path("pit_id")
            .asText();
    String allTerms =
        "\"aggs\":{\"sellers\":" + terms.replace("}}", ",\"min_doc_count\":0}}") + "}";
    String explainedOffers =
        "{\"nested\":{\"path\":\"offers\",\"query\":{\"match_all\":{}},\"inner_hits\":{\"explain\":true}}}";
    String wrapper =
        "{\"wrapper\":{\"query\":\""
            + Base64.getEncoder().encodeToString(explainedOffers.getBytes(UTF_8))
            + "\"}}";
    assertThat(
            sendRequest(
                    key, "POST", "/seller-1/_search", "{\"query\":{\"term\":{\"explain\":\"a\"}}}")
                .status())
        .as("a field named explain")
        .isEqualTo(200);
    String quotedTilde =
        "{\"query\":{\"simple_query_string\":{\"query\":\"\\\"secret\\\"~2\",\"flags\":\"%s\"}}}";
    for (String flags : List.of("ALL", "phrase|near|fuzzy", "-1", "784")) {
      assertThat(
              sendRequest(key, "POST", "/seller-1/_count", quotedTilde.formatted(flags)).status())
          .as("the slop of a phrase with the flags %s", flags)
          .isEqualTo(200);
    }
    for (String refused :
        List.of(
            "POST /seller-1/_search {\"query\":" + explainedOffers + "}",
            "POST /seller-1/_search {\"query\":" + wrapper + "}",
            "POST /seller-1/_search {\"post_filter\":{\"bool\":{\"must_not\":" + wrapper + "}}}",
            "POST /seller-1/_search {\"rescore\":{\"query\":{\"rescore_query\":" + wrapper + "}}}",
            "POST /seller-1/_search {\"query\":{\"function_score\":{\"functions\":[{\"weight\":2,\"filter\":"
                + wrapper
                + "}]}}}",
            "POST /seller-1/_search {\"aggs\":{\"all\":{\"global\":{},\"aggs\":{\"top\":{\"top_hits\":{\"explain\":true}}}}}}",
            "POST /seller-1/_search {\"collapse\":{\"field\":\"seller\",\"inner_hits\":{\"name\":\"group\",\"explain\":true}}}",
            "POST /seller-1/_count {\"query\":{\"regexp\":{\"seller\":{\"value\":\"s.*\",\"rewrite\":\"top_terms_1\"}}}}",
            "POST /seller-1/_search {\"aggs\":{\"a\":{\"filter\":{\"fuzzy\":{\"seller\":\"secrex\"}}}}}",
            "POST /seller-1/_search {\"query\":{\"match\":{\"seller\":{\"query\":\"a\",\"fuzziness\":1}}}}",
            "POST /seller-1/_search {\"query\":{\"match_phrase_prefix\":{\"seller\":\"s\"}}}",
            "POST /seller-1/_search {\"query\":{\"more_like_this\":{\"like\":\"secret\"}}}",
            "GET /seller-1/_count?q=secrex~1",
            "POST /seller-1/_count " + quotedTilde.formatted("FUZZY|NEAR"),
            "POST /seller-1/_count " + quotedTilde.formatted("256"),
            "POST /seller-1/_count " + quotedTilde.formatted("-17"),
            "POST /seller-1/_search {\"rescore\":{\"query\":{\"rescore_query\":{\"function_score\":{\"min_score\":0}}}}}",
            "POST /seller-1/_search {\"sort\":{\"offers.amount\":{\"nested\":{\"path\":\"offers\",\"filter\":{\"function_score\":{\"min_score\":0}}}}}}",
            "GET /seller-1/_doc/2",
            "GET /seller-1/_source/2",
            "POST /seller-1/_mget {\"ids\":[\"2\"]}",
            "DELETE /seller-1/_doc/2",
            "PUT /seller-1/_doc/2 {}",
            "POST /seller-1/_update/2?_source=true {\"doc\":{}}",
            "GET /seller-1",
            "GET /seller-1*/_stats",
            "POST /seller-1/_close",
            "POST /seller-1/_search?explain=true",
            "POST /seller-1/_search {" + allTerms + "}",
            "POST /_search {\"pit\":{\"id\":\"" + pointInTime + "\"}," + allTerms + "}",
            "POST /seller-1/_search {\"query\":{\"terms\":{\"seller\":{\"index\":\"seller-1\",\"id\":\"2\",\"path\":\"seller\"}}}}",
            "POST /_reindex {\"source\":{\"index\":\"drafts\"},\"dest\":{\"index\":\"seller-1\"}}")) {
      String[] words = refused.split(" ");
      NodeClient.Response response =
          sendRequest(key, words[0], words[1], words.length > 2 ? words[2] : null);
      assertThat(response.status()).as(refused).isEqualTo(403);
      assertThat(response.body().toString()).as(refused).contains("filtered alias [seller-1]");
    }

    String owner =
        "owner:"
            + sendRequest(
                    adminCredential,
                    "PUT",
                    "/_security/credentials/owner",
                    "{\"read\":[\"seller-*\",\"listings\"]}")
                .body()
                .path("secret")
                .asText();
    assertThat(sendRequest(owner, "GET", "/seller-1/_doc/2", null).status()).isEqualTo(200);

    String confinedFuzzy =
        "{\"query\":{\"fuzzy\":{\"seller\":{\"value\":\"owl\",\"rewrite\":\"constant_score\"}}}}";
    assertThat(
            sendRequest(key, "POST", "/seller-1/_count", confinedFuzzy)
                .body()
                .path("count")
                .asInt())
        .isEqualTo(1);
    sendRequest(adminCredential, "DELETE", "/listings/_alias/seller-1", null);
    String pointInTimeSearch = "{\"pit\":{\"id\":\"" + pointInTime + "\"}," + allTerms + "}";
    assertThat(sendRequest(key, "POST", "/_search", pointInTimeSearch).status()).isEqualTo(403);
    assertThat(sendRequest(owner, "POST", "/_search", pointInTimeSearch).status()).isEqualTo(200);
  }

  @Test
  void requiresARoleOnEverythingThatARequestChangesOrShows() throws Exception {
    startCluster(1);
    sendRequest(
        adminCredential, "PUT", "/_template/payouts", "{\"index_patterns\":[\"payouts-*\"]}");
    sendRequest(adminCredential, "PUT", "/old", "{\"aliases\":{\"shop\":{}}}");
    sendRequest(adminCredential, "PUT", "/shop-new", "{\"aliases\":{\"public\":{}}}");
    for (int id = 0; id < 3; id++) {
      sendRequest(adminCredential, "PUT", "/shop/_doc/" + id, "{}");
    }
    String shopAdmin = createCredential("shop-admin", "{\"admin\":[\"shop*\"]}");
    String writer = createCredential("writer", "{\"write\":[\"*\"]}");
    String reindex =
        "{\"source\":{\"index\":\"shop\",\"size\":1},\"dest\":{\"index\":\"shop-new\"},\"swap_alias\":\"shop\"}";

    assertThat(
            sendRequest(shopAdmin, "GET", "/_cluster/state/metadata/shop-new", null)
                .body()
                .toString())
        .contains("shop-new")
        .doesNotContain("payouts");
    assertThat(sendRequest(shopAdmin, "DELETE", "/shop-new/_alias/public", null).status())
        .isEqualTo(403);
    assertThat(sendRequest(shopAdmin, "POST", "/_reindex", reindex).status()).isEqualTo(403);
    String taskPath =
        "/_tasks/"
            + sendRequest(
                    adminCredential,
                    "POST",
                    "/_reindex?wait_for_completion=false&requests_per_second=0.001",
                    reindex)
                .body()
                .path("task")
                .asText();
    assertThat(sendRequest(writer, "GET", taskPath, null).status()).isEqualTo(200);
    assertThat(sendRequest(writer, "POST", taskPath + "/_cancel", null).status()).isEqualTo(403);
  }

  @Test
  void refusesAnExclusionInAGrantAndAnExistingName() throws Exception {
    startCluster(1);
    String site = createCredential("site", "{\"read\":[\"*\"]}");

    assertThat(
            sendRequest(
                    adminCredential,
                    "PUT",
                    "/_security/credentials/other",
                    "{\"read\":[\"a*\",\"-ab\"]}")
                .status())
        .isEqualTo(400);
    assertThat(
            sendRequest(adminCredential, "PUT", "/_security/credentials/site", "{\"read\":[\"a\"]}")
                .status())
        .isEqualTo(409);

    assertThat(sendRequest(site, "GET", "/_search", null).status()).isEqualTo(200);
  }

  private String createCredential(String name, String grants) throws Exception {
    return name
        + ":"
        + sendRequest(adminCredential, "PUT", "/_security/credentials/" + name, grants)
            .body()
            .required("secret")
            .asText();
  }

  @Test
  void enforcesRolesByIndexPatternOverTls() throws Exception {
    startCluster(2);
    String secret =
        sendRequest(
                adminCredential,
                "PUT",
                "/_security/credentials/site",
                "{\"read\":[\"listings-*\"],\"write\":[\"drafts\"]}")
            .body()
            .path("secret")
            .asText();
    String site = "site:" + secret;
    assertThat(sendRequest(adminCredential, "PUT", "/listings-a/_doc/1", "{\"price\":1}").status())
        .isEqualTo(201);
    assertThat(sendRequest(adminCredential, "PUT", "/payments/_doc/1", "{\"card\":1}").status())
        .isEqualTo(201);

    assertThat(sendRequest(site, "GET", "/listings-a/_doc/1", null).status()).isEqualTo(200);
    assertThat(sendRequest(site, "GET", "/listings-a*/_search", null).status()).isEqualTo(200);
    assertThat(sendRequest(site, "PUT", "/drafts/_doc/1", "{}").status()).isEqualTo(201);
    String deletion = "/_delete_by_query?q=a:b&wait_for_completion=false";
    String ownTask =
        sendRequest(site, "POST", "/drafts" + deletion, null).body().path("task").asText();
    String otherTask =
        sendRequest(adminCredential, "POST", "/payments" + deletion, null)
            .body()
            .path("task")
            .asText();
    assertThat(sendRequest(site, "GET", "/_tasks/" + ownTask, null).status()).isEqualTo(200);
    for (String refused :
        List.of(
            "PUT /listings-a/_doc/1 {}",
            "GET /payments/_doc/1",
            "GET /_search",
            "GET /*/_count",
            "GET /listings-a,payments/_search",
            "GET /_search?index=payments",
            "GET /-listings-a/_search",
            "DELETE /drafts",
            "GET /_cluster/state",
            "GET /_cat/shards",
            "PUT /_security/credentials/root {\"admin\":[\"*\"]}",
            "GET /_ui",
            "GET /_ui/status",
            "GET /_ui/shards",
            "GET /_metrics",
            "GET /_tasks/" + otherTask,
            "POST /_tasks/" + otherTask + "/_cancel",
            "POST /drafts/_close",
            "GET /payments/_stats",
            "PUT /_search/pipeline/all {}",
            "DELETE /_search/pipeline/all",
            "GET /_search/pipeline",
            "PUT /_index_template/all {\"index_patterns\":[\"*\"]}",
            "POST /listings-a/_search {\"query\":{\"more_like_this\":{\"like\":{\"_index\":\"payments\",\"_id\":\"1\"}}}}",
            "POST /listings-a/_mget {\"docs\":[{\"_index\":\"payments\",\"_id\":\"1\"}]}",
            "POST /_reindex {\"source\":{\"index\":\"payments\"},\"dest\":{\"index\":\"drafts\"}}",
            "POST /_aliases {\"actions\":[{\"add\":{\"index\":\"payments\",\"alias\":\"listings-p\"}}]}")) {
      String[] words = refused.split(" ");
      assertThat(sendRequest(site, words[0], words[1], words.length > 2 ? words[2] : null).status())
          .as(refused)
          .isEqualTo(403);
    }
    assertThat(sendRequest(null, "GET", "/", null).status()).isEqualTo(401);
    assertThat(sendRequest("site:wrong", "GET", "/", null).status()).isEqualTo(401);
    assertThat(sendRequest(adminCredential, "DELETE", "/_security/credentials/site", null).status())
        .isEqualTo(200);
    assertThat(sendRequest(site, "GET", "/listings-a/_doc/1", null).status()).isEqualTo(401);

    manifest.killAll();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(secret))
            .as("%s holds the secret", file)
            .isFalse();
      }
    }
  }

  @Test
  void limitsAdminApiKeyToItsPattern() throws Exception {
    startCluster(1);
    String apiKey =
        sendRequest(
                adminCredential,
                "PUT",
                "/_security/credentials/team",
                "{\"read\":[\"*\"],\"admin\":[\"cars-*\"]}")
            .body()
            .path("api_key")
            .asText();
    assertThat(sendWithApiKey(apiKey, "PUT", "/cars-1").statusCode()).isEqualTo(200);
    assertThat(sendWithApiKey(apiKey, "PUT", "/payments").statusCode()).isEqualTo(403);
    assertThat(sendWithApiKey(apiKey, "DELETE", "/*").statusCode()).isEqualTo(403);
    assertThat(sendWithApiKey(apiKey, "DELETE", "/_security/credentials/team").statusCode())
        .isEqualTo(403);
    assertThat(sendWithApiKey(apiKey, "GET", "/_metrics").body())
        .contains("wulan_certificate_expiry_timestamp_seconds");
    assertThat(sendWithApiKey(apiKey.substring(4), "GET", "/").statusCode()).isEqualTo(401);
  }

  private HttpResponse<String> sendWithApiKey(String apiKey, String method, String path)
      throws Exception {
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(
                SecurityDirectory.createClientContext(
                    authority.getNodeDirectory().getCaCertificate()))
            .build()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(manifest.nodes().getLast().http() + path))
              .header("Authorization", "ApiKey " + apiKey)
              .method(method, HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  /** The write creates its index, and then waits for a second copy. */
  @Test
  void refusesTheWaitingWriteOfADeletedCredential() throws Exception {
    startCluster(1);
    String credentialPath = "/_security/credentials/site";
    String credential =
        "site:"
            + sendRequest(adminCredential, "PUT", credentialPath, "{\"write\":[\"*\"]}")
                .body()
                .path("secret")
                .asText();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<NodeClient.Response> write =
          executor.submit(
              () -> sendRequest(credential, "PUT", "/cars/_doc/1?wait_for_active_shards=2", "{}"));
      TestCluster.waitUntil(
          () -> sendRequest(adminCredential, "GET", "/cars", null).status() == 200);

      sendRequest(adminCredential, "DELETE", credentialPath, null);

      assertThat(write.get().status()).isEqualTo(401);
    }
  }

  @Test
  void refusesNodeWithForeignCertificate() throws Exception {
    startCluster(1);
    CertificateAuthority foreignAuthority =
        new CertificateAuthority(directory.resolve("foreign-certs"));
    foreignAuthority.createFiles(List.of("127.0.0.1"), Duration.ofDays(1));
    // The foreign node trusts the cluster, so that the refusal has to come from the cluster's side.
    Files.copy(
        authority.getNodeDirectory().getCaCertificate(),
        foreignAuthority.getNodeDirectory().getCaCertificate(),
        StandardCopyOption.REPLACE_EXISTING);
    NodeProcess member = manifest.nodes().getFirst();
    Manifest foreign =
        startNodes(
            "foreign", 1, foreignAuthority, List.of(NodeAddress.parseAddress(member.transport())));
    try {
      TestCluster.waitUntil(
          () -> Files.readString(Path.of(member.logFile())).contains("SSLHandshakeException"));
      assertThat(
              sendRequest(adminCredential, "GET", "/_cluster/health", null)
                  .body()
                  .path("number_of_nodes")
                  .asInt())
          .isEqualTo(1);
    } finally {
      foreign.killAll();
    }
  }

  @Test
  void refusesToListenUnprotectedBeyondLoopback() {
    NodeOptions options = new NodeOptions();
    options.roles = Set.of(NodeOptions.Role.MASTER);
    options.httpBindAddress = new NodeAddress("0.0.0.0", 9200);
    assertThatThrownBy(options::validateOptions).hasMessageContaining("--insecure");
  }
}
