package wulan.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.opensearch.client.RequestOptions.DEFAULT;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.opensearch.action.admin.cluster.health.ClusterHealthRequest;
import org.opensearch.action.admin.cluster.node.tasks.list.ListTasksRequest;
import org.opensearch.action.admin.cluster.repositories.cleanup.CleanupRepositoryRequest;
import org.opensearch.action.admin.cluster.repositories.delete.DeleteRepositoryRequest;
import org.opensearch.action.admin.cluster.repositories.get.GetRepositoriesRequest;
import org.opensearch.action.admin.cluster.repositories.put.PutRepositoryRequest;
import org.opensearch.action.admin.cluster.repositories.verify.VerifyRepositoryRequest;
import org.opensearch.action.admin.cluster.settings.ClusterGetSettingsRequest;
import org.opensearch.action.admin.cluster.settings.ClusterUpdateSettingsRequest;
import org.opensearch.action.admin.cluster.snapshots.create.CreateSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.delete.DeleteSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.get.GetSnapshotsRequest;
import org.opensearch.action.admin.cluster.snapshots.restore.RestoreSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.status.SnapshotsStatusRequest;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest.AliasActions;
import org.opensearch.action.admin.indices.alias.get.GetAliasesRequest;
import org.opensearch.action.admin.indices.delete.DeleteIndexRequest;
import org.opensearch.action.admin.indices.flush.FlushRequest;
import org.opensearch.action.admin.indices.forcemerge.ForceMergeRequest;
import org.opensearch.action.admin.indices.open.OpenIndexRequest;
import org.opensearch.action.admin.indices.refresh.RefreshRequest;
import org.opensearch.action.admin.indices.settings.get.GetSettingsRequest;
import org.opensearch.action.admin.indices.settings.put.UpdateSettingsRequest;
import org.opensearch.action.admin.indices.validate.query.ValidateQueryRequest;
import org.opensearch.action.bulk.BulkRequest;
import org.opensearch.action.delete.DeleteRequest;
import org.opensearch.action.explain.ExplainRequest;
import org.opensearch.action.fieldcaps.FieldCapabilitiesRequest;
import org.opensearch.action.get.GetRequest;
import org.opensearch.action.get.MultiGetRequest;
import org.opensearch.action.index.IndexRequest;
import org.opensearch.action.search.ClearScrollRequest;
import org.opensearch.action.search.CreatePitRequest;
import org.opensearch.action.search.DeletePitRequest;
import org.opensearch.action.search.DeleteSearchPipelineRequest;
import org.opensearch.action.search.GetSearchPipelineRequest;
import org.opensearch.action.search.MultiSearchRequest;
import org.opensearch.action.search.PutSearchPipelineRequest;
import org.opensearch.action.search.SearchRequest;
import org.opensearch.action.search.SearchResponse;
import org.opensearch.action.search.SearchScrollRequest;
import org.opensearch.action.update.UpdateRequest;
import org.opensearch.client.RestClient;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.client.RethrottleRequest;
import org.opensearch.client.core.CountRequest;
import org.opensearch.client.core.GetSourceRequest;
import org.opensearch.client.core.MultiTermVectorsRequest;
import org.opensearch.client.core.TermVectorsRequest;
import org.opensearch.client.indices.AnalyzeRequest;
import org.opensearch.client.indices.CloseIndexRequest;
import org.opensearch.client.indices.ComponentTemplatesExistRequest;
import org.opensearch.client.indices.ComposableIndexTemplateExistRequest;
import org.opensearch.client.indices.CreateIndexRequest;
import org.opensearch.client.indices.DeleteAliasRequest;
import org.opensearch.client.indices.DeleteComponentTemplateRequest;
import org.opensearch.client.indices.DeleteComposableIndexTemplateRequest;
import org.opensearch.client.indices.GetComponentTemplatesRequest;
import org.opensearch.client.indices.GetComposableIndexTemplateRequest;
import org.opensearch.client.indices.GetFieldMappingsRequest;
import org.opensearch.client.indices.GetIndexRequest;
import org.opensearch.client.indices.GetMappingsRequest;
import org.opensearch.client.indices.PutComponentTemplateRequest;
import org.opensearch.client.indices.PutComposableIndexTemplateRequest;
import org.opensearch.client.indices.PutMappingRequest;
import org.opensearch.client.tasks.CancelTasksRequest;
import org.opensearch.client.tasks.GetTaskRequest;
import org.opensearch.cluster.metadata.ComponentTemplate;
import org.opensearch.cluster.metadata.ComposableIndexTemplate;
import org.opensearch.cluster.metadata.Template;
import org.opensearch.common.lucene.search.function.CombineFunction;
import org.opensearch.common.settings.Settings;
import org.opensearch.common.unit.TimeValue;
import org.opensearch.common.xcontent.XContentType;
import org.opensearch.core.common.bytes.BytesArray;
import org.opensearch.core.tasks.TaskId;
import org.opensearch.index.VersionType;
import org.opensearch.index.query.QueryBuilder;
import org.opensearch.index.query.QueryBuilders;
import org.opensearch.index.query.RegexpFlag;
import org.opensearch.index.query.SimpleQueryStringFlag;
import org.opensearch.index.query.functionscore.ScoreFunctionBuilders;
import org.opensearch.index.reindex.DeleteByQueryRequest;
import org.opensearch.index.reindex.ReindexRequest;
import org.opensearch.index.reindex.UpdateByQueryRequest;
import org.opensearch.search.aggregations.AggregationBuilders;
import org.opensearch.search.aggregations.bucket.terms.Terms;
import org.opensearch.search.builder.PointInTimeBuilder;
import org.opensearch.search.builder.SearchSourceBuilder;
import org.opensearch.search.fetch.subphase.highlight.HighlightBuilder;

/** Runs the high-level REST client, with its defaults, against the cluster at {@code WULAN_URL}. */
class HighLevelClientTest {
  private static final String INDEX = "high-level";
  private static final TimeValue KEEP_ALIVE = TimeValue.timeValueMinutes(1);
  private static final int LISTING_COUNT = 20;

  private RestHighLevelClient client;

  static RestHighLevelClient createClient() throws Exception {
    return new RestHighLevelClient(RestClient.builder(HttpHost.create(System.getenv("WULAN_URL"))));
  }

  @BeforeEach
  void loadListings() throws Exception {
    client = createClient();
    client.indices().create(new CreateIndexRequest(INDEX), DEFAULT);
    BulkRequest bulk = new BulkRequest(INDEX);
    for (int price = 0; price < LISTING_COUNT; price++) {
      bulk.add(
          new IndexRequest()
              .id("" + price)
              .versionType(VersionType.EXTERNAL)
              .version(5)
              .source("title", price % 2 == 0 ? "sepeda lipat" : "kamera bekas", "price", price));
    }
    assertThat(client.bulk(bulk, DEFAULT).hasFailures()).isFalse();
  }

  @AfterEach
  void deleteIndices() throws IOException {
    try (RestHighLevelClient closed = client) {
      closed.indices().delete(new DeleteIndexRequest(INDEX + "*"), DEFAULT);
    }
  }

  @Test
  void managesAnIndex() throws IOException {
    var indices = client.indices();
    assertThat(client.info(DEFAULT).getVersion().getNumber()).isNotEmpty();
    assertThat(
            client
                .cluster()
                .health(new ClusterHealthRequest(INDEX), DEFAULT)
                .getActivePrimaryShards())
        .isPositive();
    assertThat(indices.exists(new GetIndexRequest(INDEX), DEFAULT)).isTrue();
    assertThat(indices.get(new GetIndexRequest(INDEX), DEFAULT).getIndices())
        .containsExactly(INDEX);
    assertThat(indices.refresh(new RefreshRequest(INDEX), DEFAULT).getFailedShards()).isZero();
    assertThat(indices.flush(new FlushRequest(INDEX), DEFAULT).getFailedShards()).isZero();
    assertThat(indices.forcemerge(new ForceMergeRequest(INDEX), DEFAULT).getFailedShards())
        .isZero();
    assertThat(indices.close(new CloseIndexRequest(INDEX), DEFAULT).isAcknowledged()).isTrue();
    assertThat(indices.open(new OpenIndexRequest(INDEX), DEFAULT).isAcknowledged()).isTrue();
  }

  @Test
  void changesMappingsSettingsAndAliases() throws IOException {
    var indices = client.indices();
    indices.putMapping(
        new PutMappingRequest(INDEX)
            .source(Map.of("properties", Map.of("city", Map.of("type", "keyword")))),
        DEFAULT);
    indices.putSettings(
        new UpdateSettingsRequest(INDEX).settings(Map.of("max_result_window", 500)), DEFAULT);
    indices.updateAliases(
        new IndicesAliasesRequest().addAliasAction(AliasActions.add().index(INDEX).alias("high")),
        DEFAULT);

    assertThat(
            indices
                .getMapping(new GetMappingsRequest().indices(INDEX), DEFAULT)
                .mappings()
                .get(INDEX)
                .source()
                .string())
        .contains("city");
    assertThat(
            indices
                .getFieldMapping(
                    new GetFieldMappingsRequest().indices(INDEX).fields("city"), DEFAULT)
                .fieldMappings(INDEX, "city"))
        .isNotNull();
    assertThat(
            indices
                .getSettings(new GetSettingsRequest().indices(INDEX), DEFAULT)
                .getSetting(INDEX, "index.max_result_window"))
        .isEqualTo("500");
    assertThat(indices.existsAlias(new GetAliasesRequest("high"), DEFAULT)).isTrue();
    assertThat(indices.getAlias(new GetAliasesRequest("high"), DEFAULT).getAliases())
        .containsOnlyKeys(INDEX);
  }

  @Test
  void editsDocuments() throws IOException {
    client.update(new UpdateRequest(INDEX, "1").doc("price", 99), DEFAULT);
    client.delete(new DeleteRequest(INDEX, "2"), DEFAULT);

    assertThat(client.get(new GetRequest(INDEX, "1"), DEFAULT).getSource())
        .containsEntry("price", 99);
    assertThat(client.exists(new GetRequest(INDEX, "2"), DEFAULT)).isFalse();
    assertThat(
            client
                .mget(new MultiGetRequest().add(INDEX, "3"), DEFAULT)
                .getResponses()[0]
                .getResponse()
                .isExists())
        .isTrue();
  }

  @Test
  void printsAFailureThatNamesAnIndex() throws IOException {
    BulkRequest bulk =
        new BulkRequest().add(new IndexRequest(INDEX).setRequireAlias(true).source("price", 1));

    assertThat(client.bulk(bulk, DEFAULT).buildFailureMessage()).contains("require_alias");
  }

  @Test
  void runsEachKindOfQuery() throws IOException {
    for (QueryBuilder query :
        List.of(
            QueryBuilders.matchQuery("title", "sepeda"),
            QueryBuilders.matchPhraseQuery("title", "sepeda lipat"),
            QueryBuilders.matchPhrasePrefixQuery("title", "sepeda li"),
            QueryBuilders.multiMatchQuery("sepeda", "title"),
            QueryBuilders.queryStringQuery("title:sepeda"),
            QueryBuilders.simpleQueryStringQuery("sepeda"),
            QueryBuilders.simpleQueryStringQuery("sep*").flags(SimpleQueryStringFlag.PREFIX),
            QueryBuilders.fuzzyQuery("title", "sepedo"),
            QueryBuilders.prefixQuery("title", "sep"),
            QueryBuilders.wildcardQuery("title", "s*da"),
            QueryBuilders.regexpQuery("title", "sep@"),
            QueryBuilders.regexpQuery("title", "sep.*|kam@").flags(RegexpFlag.INTERVAL),
            QueryBuilders.termsQuery("title", "sepeda"),
            QueryBuilders.moreLikeThisQuery(new String[] {"sepeda"}).minTermFreq(1).minDocFreq(1),
            QueryBuilders.moreLikeThisQuery(
                    new String[] {"title", "price"}, new String[] {"sepeda"}, null)
                .minTermFreq(1)
                .minDocFreq(1)
                .failOnUnsupportedField(false),
            QueryBuilders.boolQuery().filter(QueryBuilders.rangeQuery("price").lt(10)),
            QueryBuilders.functionScoreQuery(
                    QueryBuilders.termQuery("title", "lipat"),
                    ScoreFunctionBuilders.fieldValueFactorFunction("price"))
                .boostMode(CombineFunction.SUM))) {
      assertThat(client.count(new CountRequest(INDEX).query(query), DEFAULT).getCount())
          .as("%s", query)
          .isEqualTo(LISTING_COUNT / 2);
    }
  }

  @Test
  void searchesWithFacetsAndHighlights() throws IOException {
    SearchRequest search =
        new SearchRequest(INDEX)
            .source(
                new SearchSourceBuilder()
                    .query(QueryBuilders.matchQuery("title", "sepeda"))
                    .sort("price")
                    .highlighter(new HighlightBuilder().field("title"))
                    .aggregation(AggregationBuilders.terms("titles").field("title.keyword"))
                    .aggregation(
                        AggregationBuilders.histogram("prices").field("price").interval(5)));

    SearchResponse response =
        client
            .msearch(new MultiSearchRequest().add(search), DEFAULT)
            .getResponses()[0]
            .getResponse();

    assertThat(response.getHits().getAt(0).getHighlightFields()).containsKey("title");
    assertThat(
            response
                .getAggregations()
                .<Terms>get("titles")
                .getBucketByKey("sepeda lipat")
                .getDocCount())
        .isEqualTo(10);
  }

  @Test
  void pagesByScrollAndPointInTime() throws IOException {
    SearchResponse first =
        client.search(
            new SearchRequest(INDEX).scroll(KEEP_ALIVE).source(new SearchSourceBuilder().size(15)),
            DEFAULT);
    SearchResponse second =
        client.scroll(new SearchScrollRequest(first.getScrollId()).scroll(KEEP_ALIVE), DEFAULT);
    ClearScrollRequest clearing = new ClearScrollRequest();
    clearing.addScrollId(second.getScrollId());
    assertThat(second.getHits().getHits()).hasSize(5);
    assertThat(client.clearScroll(clearing, DEFAULT).isSucceeded()).isTrue();

    String id = client.createPit(new CreatePitRequest(KEEP_ALIVE, false, INDEX), DEFAULT).getId();
    SearchRequest search =
        new SearchRequest()
            .source(new SearchSourceBuilder().pointInTimeBuilder(new PointInTimeBuilder(id)));
    assertThat(client.search(search, DEFAULT).getHits().getTotalHits().value())
        .isEqualTo(LISTING_COUNT);
    assertThat(client.deletePit(new DeletePitRequest(id), DEFAULT).getDeletePitResults())
        .hasSize(1);
  }

  @Test
  void writesByQuery() throws IOException {
    QueryBuilder query = QueryBuilders.matchQuery("title", "sepeda");

    assertThat(
            client
                .updateByQuery(
                    new UpdateByQueryRequest(INDEX)
                        .setQuery(query)
                        .setBatchSize(3)
                        .setRequestsPerSecond(1e7f),
                    DEFAULT)
                .getUpdated())
        .isEqualTo(10);
    assertThat(
            client
                .deleteByQuery(
                    new DeleteByQueryRequest(INDEX).setQuery(query).setBatchSize(3), DEFAULT)
                .getDeleted())
        .isEqualTo(10);
  }

  @Test
  void reindexesWithExternalVersions() throws IOException {
    String copy = INDEX + "-copy";

    assertThat(
            client
                .reindex(new ReindexRequest().setSourceIndices(INDEX).setDestIndex(copy), DEFAULT)
                .getCreated())
        .isEqualTo(LISTING_COUNT);

    assertThat(client.get(new GetRequest(copy, "1"), DEFAULT).getVersion()).isEqualTo(5);
  }

  @Test
  void takesRestoresAndDeletesASnapshot() throws IOException {
    var snapshots = client.snapshot();
    snapshots.createRepository(
        new PutRepositoryRequest(INDEX).type("fs").settings(Map.of("location", INDEX)), DEFAULT);
    assertThat(snapshots.getRepository(new GetRepositoriesRequest(), DEFAULT).repositories())
        .isNotEmpty();
    assertThat(snapshots.verifyRepository(new VerifyRepositoryRequest(INDEX), DEFAULT).getNodes())
        .isNotEmpty();

    var creation = new CreateSnapshotRequest(INDEX, "first").indices(INDEX).waitForCompletion(true);
    assertThat(snapshots.create(creation, DEFAULT).getSnapshotInfo().indices())
        .containsExactly(INDEX);
    assertThat(snapshots.get(new GetSnapshotsRequest(INDEX), DEFAULT).getSnapshots()).hasSize(1);
    var status = new SnapshotsStatusRequest(INDEX, new String[] {"first"});
    assertThat(snapshots.status(status, DEFAULT).getSnapshots()).hasSize(1);
    var restore =
        new RestoreSnapshotRequest(INDEX, "first")
            .renamePattern(INDEX)
            .renameReplacement(INDEX + "-restored")
            .waitForCompletion(true);
    assertThat(snapshots.restore(restore, DEFAULT).getRestoreInfo().failedShards()).isZero();
    assertThat(client.count(new CountRequest(INDEX + "-restored"), DEFAULT).getCount())
        .isEqualTo(LISTING_COUNT);

    assertThat(
            snapshots.delete(new DeleteSnapshotRequest(INDEX, "first"), DEFAULT).isAcknowledged())
        .isTrue();
    assertThat(snapshots.cleanupRepository(new CleanupRepositoryRequest(INDEX), DEFAULT).result())
        .isNotNull();
    assertThat(
            snapshots
                .deleteRepository(new DeleteRepositoryRequest(INDEX), DEFAULT)
                .isAcknowledged())
        .isTrue();
  }

  @Test
  void listsRethrottlesAndCancelsAJob() throws IOException {
    var job = new UpdateByQueryRequest(INDEX).setBatchSize(1).setRequestsPerSecond(0.001f);
    TaskId id = new TaskId(client.submitUpdateByQueryTask(job, DEFAULT).getTask());

    assertThat(
            client.updateByQueryRethrottle(new RethrottleRequest(id, 0.002f), DEFAULT).getTasks())
        .hasSize(1);
    assertThat(client.tasks().list(new ListTasksRequest(), DEFAULT).getTasks()).isNotEmpty();
    var get = new GetTaskRequest(id.getNodeId(), id.getId());
    assertThat(client.tasks().get(get, DEFAULT).orElseThrow().isCompleted()).isFalse();
    var cancellation =
        new CancelTasksRequest.Builder()
            .withTaskId(new org.opensearch.client.tasks.TaskId(id.toString()))
            .build();
    assertThat(client.tasks().cancel(cancellation, DEFAULT).getTasks()).hasSize(1);
    assertThat(
            client.tasks().get(get.setWaitForCompletion(true), DEFAULT).orElseThrow().isCompleted())
        .isTrue();
  }

  @Test
  void submitsAndRethrottlesAReindexAndADeletion() throws IOException {
    var copy = new ReindexRequest().setSourceIndices(INDEX).setDestIndex(INDEX + "-copy");
    copy.setSourceBatchSize(1).setRequestsPerSecond(0.001f);
    TaskId copyId = new TaskId(client.submitReindexTask(copy, DEFAULT).getTask());
    assertThat(client.reindexRethrottle(new RethrottleRequest(copyId, 0.002f), DEFAULT).getTasks())
        .hasSize(1);
    client.reindexRethrottle(new RethrottleRequest(copyId), DEFAULT);
    waitForTask(copyId);

    var deletion = new DeleteByQueryRequest(INDEX).setQuery(QueryBuilders.matchAllQuery());
    deletion.setBatchSize(1).setRequestsPerSecond(0.001f);
    TaskId deletionId = new TaskId(client.submitDeleteByQueryTask(deletion, DEFAULT).getTask());
    assertThat(
            client
                .deleteByQueryRethrottle(new RethrottleRequest(deletionId, 0.002f), DEFAULT)
                .getTasks())
        .hasSize(1);
    client.deleteByQueryRethrottle(new RethrottleRequest(deletionId), DEFAULT);
    waitForTask(deletionId);

    assertThat(client.count(new CountRequest(INDEX + "*"), DEFAULT).getCount())
        .isEqualTo(LISTING_COUNT);
  }

  private void waitForTask(TaskId id) throws IOException {
    var get = new GetTaskRequest(id.getNodeId(), id.getId()).setWaitForCompletion(true);
    assertThat(client.tasks().get(get, DEFAULT).orElseThrow().isCompleted()).isTrue();
  }

  @Test
  void listsAndDeletesAllPointsInTime() throws IOException {
    String id = client.createPit(new CreatePitRequest(KEEP_ALIVE, false, INDEX), DEFAULT).getId();

    assertThat(client.getAllPits(DEFAULT).getPitInfos()).anyMatch(pit -> pit.getPitId().equals(id));
    assertThat(client.deleteAllPits(DEFAULT).getDeletePitResults()).isNotEmpty();
  }

  @Test
  void managesASearchPipeline() throws IOException {
    var pipelines = client.searchPipeline();
    var source =
        new BytesArray("{\"phase_results_processors\":[{\"normalization-processor\":{}}]}");

    pipelines.put(new PutSearchPipelineRequest(INDEX, source, XContentType.JSON), DEFAULT);

    assertThat(pipelines.get(new GetSearchPipelineRequest(INDEX), DEFAULT).pipelines()).hasSize(1);
    assertThat(pipelines.delete(new DeleteSearchPipelineRequest(INDEX), DEFAULT).isAcknowledged())
        .isTrue();
  }

  @Test
  void managesAComponentTemplate() throws IOException {
    var cluster = client.cluster();
    Settings settings = Settings.builder().put("index.number_of_shards", 2).build();
    var template = new ComponentTemplate(new Template(settings, null, null), null, null);

    cluster.putComponentTemplate(
        new PutComponentTemplateRequest().name(INDEX).componentTemplate(template), DEFAULT);

    assertThat(cluster.existsComponentTemplate(new ComponentTemplatesExistRequest(INDEX), DEFAULT))
        .isTrue();
    assertThat(
            cluster
                .getComponentTemplate(new GetComponentTemplatesRequest(INDEX), DEFAULT)
                .getComponentTemplates())
        .containsOnlyKeys(INDEX);
    cluster.deleteComponentTemplate(new DeleteComponentTemplateRequest(INDEX), DEFAULT);
  }

  @Test
  void deletesAnAlias() throws IOException {
    var indices = client.indices();
    indices.updateAliases(
        new IndicesAliasesRequest().addAliasAction(AliasActions.add().index(INDEX).alias("high")),
        DEFAULT);

    indices.deleteAlias(new DeleteAliasRequest(INDEX, "high"), DEFAULT);

    assertThat(indices.existsAlias(new GetAliasesRequest("high"), DEFAULT)).isFalse();
  }

  @Test
  void validatesAQuery() throws IOException {
    for (String price : List.of("1", "cheap")) {
      var request = new ValidateQueryRequest(INDEX).query(QueryBuilders.termQuery("price", price));
      request.explain(true);

      assertThat(client.indices().validateQuery(request, DEFAULT).isValid())
          .isEqualTo(price.equals("1"));
    }
  }

  @Test
  void inspectsFieldsAndDocuments() throws IOException {
    assertThat(client.ping(DEFAULT)).isTrue();
    assertThat(client.existsSource(new GetSourceRequest(INDEX, "1"), DEFAULT)).isTrue();
    assertThat(client.getSource(new GetSourceRequest(INDEX, "1"), DEFAULT).getSource())
        .containsKey("price");
    var explanation =
        new ExplainRequest(INDEX, "0").query(QueryBuilders.matchQuery("title", "sepeda"));
    assertThat(client.explain(explanation, DEFAULT).isMatch()).isTrue();
    var capabilities = new FieldCapabilitiesRequest().indices(INDEX).fields("price");
    assertThat(client.fieldCaps(capabilities, DEFAULT).getField("price")).containsKey("long");
    var analysis = AnalyzeRequest.withField(INDEX, "title", "sepeda lipat");
    assertThat(client.indices().analyze(analysis, DEFAULT).getTokens()).hasSize(2);
    TermVectorsRequest vectors = new TermVectorsRequest(INDEX, "0");
    vectors.setFields("title");
    vectors.setFieldStatistics(false);
    MultiTermVectorsRequest multiple = new MultiTermVectorsRequest();
    multiple.add(vectors);
    assertThat(client.termvectors(vectors, DEFAULT).getTermVectorsList()).hasSize(1);
    assertThat(client.mtermvectors(multiple, DEFAULT).getTermVectorsResponses()).hasSize(1);
  }

  @Test
  void managesTemplatesAndClusterSettings() throws IOException {
    var indices = client.indices();
    var template =
        new ComposableIndexTemplate(List.of(INDEX + "-new-*"), null, null, null, null, null);
    indices.putIndexTemplate(
        new PutComposableIndexTemplateRequest().name(INDEX).indexTemplate(template), DEFAULT);
    assertThat(indices.existsIndexTemplate(new ComposableIndexTemplateExistRequest(INDEX), DEFAULT))
        .isTrue();
    assertThat(
            indices
                .getIndexTemplate(new GetComposableIndexTemplateRequest(INDEX), DEFAULT)
                .getIndexTemplates())
        .containsOnlyKeys(INDEX);
    indices.deleteIndexTemplate(new DeleteComposableIndexTemplateRequest(INDEX), DEFAULT);

    String key = "cluster.max_shards_per_node";
    client
        .cluster()
        .putSettings(
            new ClusterUpdateSettingsRequest().transientSettings(Map.of(key, 5000)), DEFAULT);
    assertThat(
            client
                .cluster()
                .getSettings(new ClusterGetSettingsRequest().includeDefaults(true), DEFAULT)
                .getSetting(key))
        .isEqualTo("5000");
    client
        .cluster()
        .putSettings(
            new ClusterUpdateSettingsRequest().transientSettings(Settings.builder().putNull(key)),
            DEFAULT);
  }
}
