package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.network.NodeAddress;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;
import wulan.server.security.CertificateAuthority;
import wulan.server.security.SecurityDirectory;

class SecurityTest extends SecureClusterFixture {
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
    String key = createCredential("sink", "{\"write\":[\"feed*\"]}");

    NodeClient.Response existing = sendRequest(key, "PUT", "/feed-1", null);
    assertThat(existing.body().at("/error/type").asText())
        .isEqualTo("resource_already_exists_exception");
    assertThat(sendRequest(key, "PUT", "/feed", null).body())
        .isEqualTo(sendRequest(adminCredential, "PUT", "/feed", null).body());
    assertThat(sendRequest(key, "PUT", "/other", null).status()).isEqualTo(403);
    assertThat(sendRequest(key, "PUT", "/feed-2", null).status()).isEqualTo(403);
    assertThat(sendRequest(adminCredential, "HEAD", "/feed-2", null).status()).isEqualTo(404);
    assertThat(sendRequest(key, "GET", "/_alias/feed", null).body().toString())
        .isEqualTo("{\"feed-1\":{\"aliases\":{\"feed\":{}}}}");
    for (String path : List.of("/_alias/other", "/_alias/*", "/_alias/feed,other", "/_alias")) {
      assertThat(sendRequest(key, "GET", path, null).status()).as(path).isEqualTo(403);
    }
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

  @Test
  void refusesThePlainHttpOriginOfItsOwnHost() throws Exception {
    startCluster(1);
    URI uri = URI.create(manifest.nodes().getFirst().http());
    SSLContext context =
        SecurityDirectory.createClientContext(authority.getNodeDirectory().getCaCertificate());

    for (String scheme : List.of("http", "https")) {
      try (Socket socket = context.getSocketFactory().createSocket(uri.getHost(), uri.getPort())) {
        String request =
            "GET /_ready HTTP/1.1\r\nHost: search\r\nOrigin: %s://search\r\nConnection: close\r\n\r\n";
        socket
            .getOutputStream()
            .write(request.replace("%s", scheme).getBytes(StandardCharsets.UTF_8));
        String response =
            new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(response.startsWith("HTTP/1.1 403"))
            .as(response)
            .isEqualTo(scheme.equals("http"));
      }
    }
  }

  /** The second text is a valid preamble that no TLS handshake follows. */
  @ParameterizedTest
  @ValueSource(strings = {"GET / ", "WULN\2\0GET / HTTP/1.1"})
  void limitsTheWarningsAboutForeignTransportConnections(String text) throws Exception {
    startCluster(1);
    NodeProcess node = manifest.nodes().getFirst();
    URI uri = URI.create("tcp://" + node.transport());
    long startNanos = System.nanoTime();

    for (int count = 0; count < 200; count++) {
      try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      }
    }

    long windowCount = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() + 1;
    Callable<Long> countWarnings =
        () ->
            Files.readAllLines(Path.of(node.logFile().toString())).stream()
                .filter(line -> line.contains("closing the connection"))
                .count();
    TestCluster.waitUntil(() -> countWarnings.call() > 0);
    assertThat(countWarnings.call()).isLessThanOrEqualTo(10 * windowCount);
  }
}
