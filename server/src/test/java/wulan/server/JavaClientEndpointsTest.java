package wulan.server;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.http.HttpHost;
import org.assertj.core.api.SoftAssertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.Conflicts;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.cluster.health.ClusterHealthLevel;
import org.opensearch.client.opensearch.indices.add_block.IndicesBlockOptions;
import org.opensearch.client.opensearch.tasks.GroupBy;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/**
 * Sends each typed call of {@code opensearch-java}, which throws if it cannot parse the response.
 */
class JavaClientEndpointsTest {
  private static final String INDEX = "listings";
  private static final Query QUERY =
      Query.of(
          query ->
              query.match(match -> match.field("title").query(text -> text.stringValue("sepeda"))));

  private static TestCluster cluster;
  private static OpenSearchTransport transport;
  private static OpenSearchClient client;

  private final SoftAssertions softly = new SoftAssertions();

  @BeforeAll
  static void startCluster(@TempDir Path directory, @TempDir Path repositories) throws IOException {
    cluster = new TestCluster(directory, 1, "--repository-path", repositories.toString());
    transport =
        ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getUri(0)))
            .setMapper(new JacksonJsonpMapper())
            .build();
    client = new OpenSearchClient(transport);
    cluster.sendOk("PUT", "/listings/_doc/1", "{\"title\":\"sepeda lipat\",\"price\":1}");
    cluster.sendOk("PUT", "/listings/_alias/shop", null);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    transport.close();
    cluster.close();
  }

  @AfterEach
  void reportFailedCalls() {
    softly.assertAll();
  }

  private void checkCall(String name, ThrowingCallable call) {
    softly.assertThatCode(call).as(name).doesNotThrowAnyException();
  }

  @Test
  void parsesTheCatTables() {
    var cat = client.cat();
    checkCall("aliases", cat::aliases);
    checkCall("allocation", cat::allocation);
    checkCall("clusterManager", cat::clusterManager);
    checkCall("count", cat::count);
    checkCall("health", cat::health);
    checkCall("indices", cat::indices);
    checkCall("nodes", cat::nodes);
    checkCall("recovery", cat::recovery);
    checkCall("shards", cat::shards);
  }

  @Test
  void parsesTheClusterCalls() {
    var admin = client.cluster();
    checkCall("health", admin::health);
    checkCall("state", admin::state);
    checkCall("getSettings", () -> admin.getSettings(get -> get.includeDefaults(true)));
    checkCall(
        "explain a replica",
        () -> admin.allocationExplain(explain -> explain.index(INDEX).shard(0).primary(false)));
    checkCall(
        "explain a primary",
        () -> admin.allocationExplain(explain -> explain.index(INDEX).shard(0).primary(true)));
    checkCall("reroute", () -> admin.reroute(reroute -> reroute.retryFailed(true)));
    checkCall("nodes", () -> client.nodes().info());
    checkCall("dangling", () -> client.danglingIndices().listDanglingIndices());
    checkCall("tasks", () -> client.tasks().list());
    checkCall(
        "tasks by parent",
        () -> client.tasks().list(list -> list.detailed(true).groupBy(GroupBy.Parents)));
    checkCall(
        "tasks without groups", () -> client.tasks().list(list -> list.groupBy(GroupBy.None)));
    checkCall("node statistics", () -> client.nodes().stats());
    checkCall("health of shards", () -> admin.health(get -> get.level(ClusterHealthLevel.Shards)));
    checkCall(
        "putSettings",
        () ->
            admin.putSettings(
                put -> put.transient_("cluster.max_shards_per_node", JsonData.of(5000))));
  }

  @Test
  void parsesTheExistenceChecks() {
    var indices = client.indices();
    checkCall("exists", () -> client.exists(get -> get.index(INDEX).id("1")));
    checkCall("existsSource", () -> client.existsSource(get -> get.index(INDEX).id("1")));
    checkCall("index", () -> indices.exists(get -> get.index(INDEX)));
    checkCall("alias", () -> indices.existsAlias(get -> get.name("shop")));
    checkCall("template", () -> indices.existsTemplate(get -> get.name("absent")));
    checkCall("indexTemplate", () -> indices.existsIndexTemplate(get -> get.name("absent")));
    checkCall(
        "component", () -> client.cluster().existsComponentTemplate(get -> get.name("absent")));
  }

  @Test
  void parsesTheWriteCalls() {
    String name = "written";
    Map<String, String> listing = Map.of("title", "sepeda");
    checkCall("create", () -> client.create(put -> put.index(name).id("1").document(listing)));
    checkCall(
        "index",
        () -> client.index(put -> put.index(name).document(listing).refresh(Refresh.True)));
    checkCall(
        "update",
        () ->
            client.<JsonNode, Object>update(
                put -> put.index(name).id("1").doc(listing).source(source -> source.fetch(true)),
                JsonNode.class));
    checkCall("updateByQuery", () -> client.updateByQuery(job -> job.index(name).query(QUERY)));
    checkCall(
        "reindex",
        () ->
            client.reindex(
                job -> job.source(from -> from.index(name)).dest(to -> to.index(name + "-copy"))));
    checkCall(
        "updateAliases",
        () ->
            client
                .indices()
                .updateAliases(
                    update -> update.actions(all -> all.add(add -> add.index(name).alias("own")))));
    checkCall("deleteByQuery", () -> client.deleteByQuery(job -> job.index(name).query(QUERY)));
    checkCall("delete", () -> client.delete(delete -> delete.index(name + "-copy").id("1")));
  }

  @Test
  void parsesTheCallsOfRunningJobs() throws IOException {
    String name = "throttled";
    for (int id = 0; id < 6; id++) {
      cluster.sendOk("PUT", "/" + name + "/_doc/" + id, "{\"title\":\"sepeda\"}");
    }
    float rate = 0.001f;
    String update =
        client
            .updateByQuery(
                job ->
                    job.index(name).scrollSize(1).requestsPerSecond(rate).waitForCompletion(false))
            .task();
    String reindex =
        client
            .reindex(
                job ->
                    job.source(from -> from.index(name).size(1))
                        .dest(to -> to.index(name + "-copy"))
                        .requestsPerSecond(rate)
                        .waitForCompletion(false))
            .task();
    String deletion =
        client
            .deleteByQuery(
                job ->
                    job.index(name)
                        .query(QUERY)
                        .conflicts(Conflicts.Proceed)
                        .scrollSize(1)
                        .requestsPerSecond(rate)
                        .waitForCompletion(false))
            .task();
    checkCall(
        "updateByQueryRethrottle",
        () -> client.updateByQueryRethrottle(job -> job.taskId(update).requestsPerSecond(rate)));
    checkCall(
        "reindexRethrottle",
        () -> client.reindexRethrottle(job -> job.taskId(reindex).requestsPerSecond(rate)));
    checkCall(
        "deleteByQueryRethrottle",
        () -> client.deleteByQueryRethrottle(job -> job.taskId(deletion).requestsPerSecond(rate)));
    checkCall("list", () -> client.tasks().list(list -> list.detailed(true)));
    for (String id : List.of(update, reindex, deletion)) {
      checkCall("get a running job", () -> client.tasks().get(get -> get.taskId(id)));
      checkCall("cancel", () -> client.tasks().cancel(cancel -> cancel.taskId(id)));
      checkCall(
          "get an ended job",
          () -> client.tasks().get(get -> get.taskId(id).waitForCompletion(true)));
    }
  }

  @Test
  void parsesTheSearchPipelineCalls() {
    var pipelines = client.searchPipeline();
    checkCall(
        "put",
        () ->
            pipelines.put(
                put ->
                    put.id("hybrid")
                        .phaseResultsProcessors(
                            processor -> processor.normalizationProcessor(options -> options))));
    checkCall("get", () -> pipelines.get(get -> get.id("hybrid")));
    checkCall("delete", () -> pipelines.delete(delete -> delete.id("hybrid")));
  }

  @Test
  void parsesTheIndexCalls() {
    var indices = client.indices();
    String name = "drafts";
    checkCall("create", () -> indices.create(create -> create.index(name)));
    checkCall(
        "putMapping",
        () ->
            indices.putMapping(
                put -> put.index(name).properties("city", field -> field.keyword(type -> type))));
    checkCall(
        "putSettings",
        () ->
            indices.putSettings(
                put -> put.index(name).settings(settings -> settings.numberOfReplicas(0))));
    checkCall(
        "putAlias", () -> indices.putAlias(put -> put.index(name).name("draft").filter(QUERY)));
    checkCall("get", () -> indices.get(get -> get.index(name).includeDefaults(true)));
    checkCall("getMapping", () -> indices.getMapping(get -> get.index(name)));
    checkCall(
        "getFieldMapping", () -> indices.getFieldMapping(get -> get.index(name).fields("city")));
    checkCall("getAlias", () -> indices.getAlias(get -> get.name("draft")));
    checkCall("deleteAlias", () -> indices.deleteAlias(delete -> delete.index(name).name("draft")));
    checkCall("refresh", () -> indices.refresh(refresh -> refresh.index(name)));
    checkCall("flush", () -> indices.flush(flush -> flush.index(name)));
    checkCall("forcemerge", () -> indices.forcemerge(merge -> merge.index(name)));
    checkCall("stats", () -> indices.stats(stats -> stats.index(name)));
    checkCall("analyze", () -> indices.analyze(analyze -> analyze.text("sepeda lipat")));
    checkCall(
        "validateQuery",
        () -> indices.validateQuery(validate -> validate.index(name).query(QUERY).explain(true)));
    checkCall(
        "addBlock",
        () -> indices.addBlock(add -> add.index(name).block(IndicesBlockOptions.Write)));
    checkCall("close", () -> indices.close(close -> close.index(name)));
    checkCall("open", () -> indices.open(open -> open.index(name)));
    checkCall("delete", () -> indices.delete(delete -> delete.index(name)));
  }

  @Test
  void parsesTheTemplateCalls() {
    var indices = client.indices();
    checkCall(
        "putComponent",
        () ->
            client
                .cluster()
                .putComponentTemplate(
                    put ->
                        put.name("base")
                            .template(
                                template ->
                                    template.settings(settings -> settings.numberOfShards(2)))));
    checkCall("getComponent", () -> client.cluster().getComponentTemplate());
    checkCall(
        "putIndexTemplate",
        () ->
            indices.putIndexTemplate(
                put -> put.name("new").indexPatterns("new-*").composedOf("base")));
    checkCall("getIndexTemplate", indices::getIndexTemplate);
    checkCall(
        "deleteIndexTemplate", () -> indices.deleteIndexTemplate(delete -> delete.name("new")));
    checkCall(
        "deleteComponent",
        () -> client.cluster().deleteComponentTemplate(delete -> delete.name("base")));
    checkCall(
        "putTemplate", () -> indices.putTemplate(put -> put.name("old").indexPatterns("old-*")));
    checkCall("getTemplate", indices::getTemplate);
    checkCall("deleteTemplate", () -> indices.deleteTemplate(delete -> delete.name("old")));
  }

  @Test
  void parsesTheReadCalls() {
    checkCall("getSource", () -> client.getSource(get -> get.index(INDEX).id("1"), JsonNode.class));
    checkCall(
        "explain",
        () -> client.explain(explain -> explain.index(INDEX).id("1").query(QUERY), JsonNode.class));
    checkCall("fieldCaps", () -> client.fieldCaps(get -> get.index(INDEX).fields("*")));
    checkCall(
        "termvectors",
        () ->
            client.<JsonNode>termvectors(
                get -> get.index(INDEX).id("1").fields("title").fieldStatistics(false)));
    checkCall(
        "mtermvectors",
        () ->
            client.mtermvectors(
                get -> get.index(INDEX).ids("1").fields("title").fieldStatistics(false)));
    checkCall(
        "msearch",
        () ->
            client.msearch(
                all ->
                    all.searches(
                        one ->
                            one.header(header -> header.index(INDEX))
                                .body(body -> body.query(QUERY))),
                JsonNode.class));
    checkCall(
        "profile",
        () ->
            client.search(
                search -> search.index(INDEX).query(QUERY).profile(true), JsonNode.class));
    checkCall(
        "createPit",
        () -> client.createPit(create -> create.index(INDEX).keepAlive(time -> time.time("1m"))));
    checkCall(
        "deletePit",
        () -> {
          String id =
              client.createPit(put -> put.index(INDEX).keepAlive(time -> time.time("1m"))).pitId();
          client.deletePit(delete -> delete.pitId(id));
        });
    checkCall("getAllPits", client::getAllPits);
    checkCall("deleteAllPits", client::deleteAllPits);
  }

  @Test
  void parsesTheSnapshotCalls() {
    var snapshots = client.snapshot();
    String name = "backups";
    checkCall(
        "createRepository",
        () ->
            snapshots.createRepository(
                create ->
                    create.name(name).type("fs").settings(settings -> settings.location(name))));
    checkCall("getRepository", snapshots::getRepository);
    checkCall(
        "verifyRepository", () -> snapshots.verifyRepository(verify -> verify.repository(name)));
    checkCall(
        "create",
        () ->
            snapshots.create(
                create ->
                    create
                        .repository(name)
                        .snapshot("first")
                        .indices(INDEX)
                        .waitForCompletion(true)));
    checkCall("get", () -> snapshots.get(get -> get.repository(name).snapshot("first")));
    checkCall("status", () -> snapshots.status(get -> get.repository(name).snapshot("first")));
    checkCall("cat repositories", () -> client.cat().repositories());
    checkCall("cat snapshots", () -> client.cat().snapshots(get -> get.repository(name)));
    checkCall(
        "restore",
        () ->
            snapshots.restore(
                restore ->
                    restore
                        .repository(name)
                        .snapshot("first")
                        .renamePattern(INDEX)
                        .renameReplacement("restored")
                        .includeAliases(false)
                        .waitForCompletion(true)));
    checkCall(
        "delete", () -> snapshots.delete(delete -> delete.repository(name).snapshot("first")));
    checkCall(
        "cleanupRepository",
        () -> snapshots.cleanupRepository(cleanup -> cleanup.repository(name)));
    checkCall("deleteRepository", () -> snapshots.deleteRepository(delete -> delete.name(name)));
  }
}
