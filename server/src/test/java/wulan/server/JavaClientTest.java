package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opensearch.client.RestClient;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._helpers.bulk.BulkIngester;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.BulkResponse;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.opensearch.core.UpdateRequest;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.opensearch.core.search.SearchResult;
import org.opensearch.client.sniff.OpenSearchNodesSniffer;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import org.opensearch.client.transport.rest_client.RestClientTransport;

/** Uses a cluster through OpenSearch's official Java client. */
class JavaClientTest {
  private static final String INDEX = "listings";
  private static final int LISTING_COUNT = 30;

  public record Listing(String title, String city, Object price) {}

  @ParameterizedTest(name = "gzip={0}")
  @ValueSource(booleans = {false, true})
  void loadsEditsAndSearchesListings(boolean gzip, @TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2);
        OpenSearchTransport transport =
            ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getUri(1)))
                .setMapper(new JacksonJsonpMapper())
                .setCompressionEnabled(gzip)
                .build()) {
      OpenSearchClient client = new OpenSearchClient(transport);
      createIndex(client);
      loadListings(client);
      editListings(client);
      searchListings(client);
      scrollListings(client);
    }
  }

  @Test
  void ingestsThroughSniffedNodes(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2);
        RestClient restClient =
            RestClient.builder(HttpHost.create(cluster.getUri(1)))
                .setCompressionEnabled(true)
                .build()) {
      restClient.setNodes(
          new OpenSearchNodesSniffer(restClient, 60_000, OpenSearchNodesSniffer.Scheme.HTTP)
              .sniff());
      OpenSearchClient client =
          new OpenSearchClient(new RestClientTransport(restClient, new JacksonJsonpMapper()));
      assertThat(List.of(client.info().name(), client.info().name()))
          .containsExactlyInAnyOrder("node-0", "node-1");

      createIndex(client);
      try (BulkIngester<Void> ingester =
          BulkIngester.of(options -> options.client(client).maxOperations(7))) {
        for (int i = 0; i < LISTING_COUNT; i++) {
          Listing listing = new Listing("Dijual sepeda", "Depok", i);
          ingester.add(operation -> operation.index(index -> index.index(INDEX).document(listing)));
        }
      }
      client.indices().refresh(refresh -> refresh.index(INDEX));
      assertThat(client.count(count -> count.index(INDEX)).count()).isEqualTo(LISTING_COUNT);
    }
  }

  @Test
  void reindexesInBackgroundIntoIndexFromTemplate(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2);
        OpenSearchTransport transport =
            ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getUri(1)))
                .setMapper(new JacksonJsonpMapper())
                .build()) {
      OpenSearchClient client = new OpenSearchClient(transport);
      createIndex(client);
      loadListings(client);
      client.indices().refresh();
      client
          .indices()
          .putIndexTemplate(
              put ->
                  put.name("copies")
                      .indexPatterns("copy*")
                      .template(
                          template ->
                              template.settings(
                                  settings -> settings.numberOfShards(2).numberOfReplicas(0))));
      assertThat(client.indices().getIndexTemplate().indexTemplates()).hasSize(1);

      String taskId =
          client
              .reindex(
                  reindex ->
                      reindex
                          .source(source -> source.index(INDEX))
                          .dest(dest -> dest.index("copy"))
                          .waitForCompletion(false))
              .task();
      assertThat(client.tasks().get(get -> get.taskId(taskId).waitForCompletion(true)).completed())
          .isTrue();
      String throttledId =
          client
              .updateByQuery(
                  update ->
                      update
                          .index(INDEX)
                          .requestsPerSecond(0.01f)
                          .scrollSize(1)
                          .waitForCompletion(false))
              .task();
      assertThat(client.tasks().list(list -> list.actions("*byquery")).nodes()).hasSize(1);
      assertThat(
              client
                  .updateByQueryRethrottle(
                      change -> change.taskId(throttledId).requestsPerSecond(0.02f))
                  .nodes())
          .hasSize(1);
      assertThat(client.tasks().cancel(cancel -> cancel.taskId(throttledId)).nodes()).hasSize(1);

      assertThat(client.indices().close(close -> close.index("copy")).indices())
          .containsOnlyKeys("copy");
      assertThat(client.indices().open(open -> open.index("copy")).acknowledged()).isTrue();
      client.indices().refresh();
      var stats = client.indices().stats(request -> request.index("copy"));
      assertThat(stats.shards().total()).isEqualTo(2);
      assertThat(stats.all().primaries().docs().count())
          .isEqualTo(client.count(count -> count.index(INDEX)).count())
          .isPositive();
    }
  }

  @Test
  void readsTheFailureOfAnUnassignedShard(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        OpenSearchTransport transport =
            ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getUri(0)))
                .setMapper(new JacksonJsonpMapper())
                .build()) {
      OpenSearchClient client = new OpenSearchClient(transport);
      cluster.sendOk("PUT", "/healthy/_doc/1", "{}");
      cluster.sendExpecting(
          200,
          "PUT",
          "/_cluster/settings",
          "{'persistent':{'cluster.routing.allocation.enable':'none'}}");
      cluster.sendOk("PUT", "/unassigned?wait_for_active_shards=0", null);

      assertThatThrownBy(client::count).hasMessageContaining("1 of 2 shards failed");
      cluster.sendExpecting(
          200,
          "PUT",
          "/_cluster/settings",
          "{'persistent':{'search.default_allow_partial_results':true}}");
      assertThat(client.count().shards().failures())
          .singleElement()
          .satisfies(failure -> assertThat(failure.index()).isEqualTo("unassigned"));
    }
  }

  private static void createIndex(OpenSearchClient client) throws IOException {
    assertThat(client.ping().value()).isTrue();
    assertThat(client.info().version().number()).isNotEmpty();
    assertThat(
            client
                .indices()
                .create(
                    index ->
                        index
                            .index(INDEX)
                            .settings(settings -> settings.numberOfShards(3).numberOfReplicas(1))
                            .mappings(
                                mapping ->
                                    mapping
                                        .properties(
                                            "title",
                                            field ->
                                                field.text(text -> text.analyzer("indonesian")))
                                        .properties(
                                            "city", field -> field.keyword(keyword -> keyword))
                                        .properties(
                                            "price", field -> field.long_(number -> number))))
                .acknowledged())
        .isTrue();
    assertThat(client.cluster().health(health -> health.waitForStatus(HealthStatus.Green)).status())
        .isEqualTo(HealthStatus.Green);
    assertThat(
            client
                .indices()
                .getMapping(request -> request.index(INDEX))
                .get(INDEX)
                .mappings()
                .properties())
        .containsOnlyKeys("title", "city", "price");
  }

  private static void loadListings(OpenSearchClient client) throws IOException {
    BulkRequest.Builder bulk = new BulkRequest.Builder().index(INDEX).refresh(Refresh.WaitFor);
    for (int i = 0; i <= LISTING_COUNT; i++) {
      String id = "iklan/" + i;
      Listing listing =
          new Listing(
              i % 2 == 0 ? "Dijual sepeda" : "Kamera bekas",
              i % 3 == 0 ? "Depok" : "Bogor",
              i < LISTING_COUNT ? i : "Rp 1.500");
      bulk.operations(operation -> operation.index(index -> index.id(id).document(listing)));
    }
    BulkResponse response = client.bulk(bulk.build());
    assertThat(response.items().subList(0, LISTING_COUNT)).allMatch(item -> item.status() == 201);
    assertThat(response.items().getLast().error().type()).isEqualTo("mapper_parsing_exception");
  }

  private static void editListings(OpenSearchClient client) throws IOException {
    UpdateRequest<Listing, Map<String, Integer>> update =
        UpdateRequest.of(request -> request.index(INDEX).id("iklan/0").doc(Map.of("price", 99)));
    assertThat(client.update(update, Listing.class).result()).isEqualTo(Result.Updated);
    assertThat(client.update(update, Listing.class).result()).isEqualTo(Result.NoOp);
    assertThat(client.get(get -> get.index(INDEX).id("iklan/0"), Listing.class).source())
        .isEqualTo(new Listing("Dijual sepeda", "Depok", 99));
    assertThat(client.delete(delete -> delete.index(INDEX).id("iklan/2")).result())
        .isEqualTo(Result.Deleted);
    assertThat(client.mget(get -> get.index(INDEX).ids("iklan/1", "iklan/2"), Listing.class).docs())
        .extracting(item -> item.result().found())
        .containsExactly(true, false);
    assertThat(client.indices().refresh(refresh -> refresh.index(INDEX)).shards().failed())
        .isZero();
  }

  private static void searchListings(OpenSearchClient client) throws IOException {
    SearchResponse<Listing> response =
        client.search(
            search ->
                search
                    .index(INDEX)
                    .size(2)
                    .query(
                        query ->
                            query.match(match -> match.field("title").query(FieldValue.of("jual"))))
                    .sort(sort -> sort.field(field -> field.field("price").order(SortOrder.Desc)))
                    .aggregations(
                        "cities", aggregation -> aggregation.terms(terms -> terms.field("city"))),
            Listing.class);
    assertThat(response.hits().total().value()).isEqualTo(14);
    assertThat(response.hits().hits()).extracting(Hit::id).containsExactly("iklan/0", "iklan/28");
    assertThat(response.aggregations().get("cities").sterms().buckets().array())
        .extracting(bucket -> bucket.key() + "=" + bucket.docCount())
        .containsExactly("Bogor=9", "Depok=5");
  }

  private static void scrollListings(OpenSearchClient client) throws IOException {
    SearchResponse<Listing> firstPage =
        client.search(
            search -> search.index(INDEX).size(7).scroll(time -> time.time("1m")), Listing.class);
    List<String> ids = new ArrayList<>();
    for (SearchResult<Listing> page = firstPage; !page.hits().hits().isEmpty(); ) {
      page.hits().hits().forEach(hit -> ids.add(hit.id()));
      String scrollId = page.scrollId();
      page =
          client.scroll(
              scroll -> scroll.scrollId(scrollId).scroll(time -> time.time("1m")), Listing.class);
    }
    assertThat(ids).hasSize(LISTING_COUNT - 1).doesNotHaveDuplicates();
    assertThat(client.clearScroll(clear -> clear.scrollId(firstPage.scrollId())).succeeded())
        .isTrue();
  }
}
