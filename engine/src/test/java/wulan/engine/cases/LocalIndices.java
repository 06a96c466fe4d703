package wulan.engine.cases;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.query.Query;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.dsl.aggregation.BucketLabels;
import wulan.dsl.search.SearchBodyParser;
import wulan.engine.document.IndexSchemas;
import wulan.engine.search.LuceneNodeSearcher;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.rest.admin.SettingsJson;
import wulan.rest.aggregation.AggregationWriter;
import wulan.rest.search.HitsWriter;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;

/** Indices in real stores, searched without a cluster as if each shard were on its own node. */
public final class LocalIndices implements AutoCloseable {
  private record Copy(ShardId id, IndexMetadata index, ShardStore store) {}

  private final IndexSchemas schemas = new IndexSchemas();
  private final LuceneStoreProvider provider;
  private final LuceneNodeSearcher searcher;
  private final List<Copy> copies = new ArrayList<>();
  private final Map<ShardId, Long> nextSeqNos = new HashMap<>();

  public LocalIndices(Path directory, List<Scenario.Index> indices) throws IOException {
    this(directory, indices, IndexMetadata.LATEST_ANALYSIS_VERSION);
  }

  public LocalIndices(Path directory, List<Scenario.Index> indices, int analysisVersion)
      throws IOException {
    provider = new LuceneStoreProvider(directory, schemas);
    searcher = new LuceneNodeSearcher(provider, schemas);
    for (Scenario.Index index : indices) {
      JsonNode settings = index.definition().get("settings");
      IndexMetadata metadata =
          new IndexMetadata(
              new IndexUuid(copies.size() + 1),
              index.name(),
              settings.get("number_of_shards").asInt(),
              0,
              SettingsJson.parseSettings(settings, "index."),
              Mapping.EMPTY.mergePatch(index.definition().get("mappings")),
              new TreeMap<>(),
              analysisVersion);
      for (int number = 0; number < metadata.shardCount(); number++) {
        ShardId id = new ShardId(metadata.uuid(), number);
        copies.add(new Copy(id, metadata, provider.openStore(id, metadata)));
      }
      putDocuments(index.name(), index.documents());
    }
  }

  /** Adds or replaces documents, whose IDs are in the field {@code id}, and makes them visible. */
  public void putDocuments(String indexName, List<ObjectNode> documents) throws IOException {
    for (Copy copy : copies) {
      List<Operation> operations = new ArrayList<>();
      for (ObjectNode document : documents) {
        String id = document.get("id").asText();
        if (copy.index.name().equals(indexName)
            && DocumentRouting.computeShardNumber(copy.index, id) == copy.id.number()) {
          long seqNo = nextSeqNos.merge(copy.id, 1L, Long::sum) - 1;
          operations.add(
              new Operation(
                  1,
                  seqNo,
                  id,
                  null,
                  seqNo + 1,
                  Json.toBytes(document),
                  copy.index.mapping().version(),
                  Operation.NO_EXTERNAL_VERSION,
                  0));
        }
      }
      copy.store.applyOperations(copy.index, operations);
      copy.store.refreshReader();
    }
  }

  /** Moves the documents from the tails to sealed segments. */
  public void commitStores() throws IOException {
    for (Copy copy : copies) {
      copy.store.commitStore(new byte[0]);
      copy.store.refreshReader();
    }
  }

  /** Returns the {@code hits} and {@code aggregations} of the response, or its {@code error}. */
  public JsonNode runSearch(JsonNode json, boolean usesGlobalStatistics) throws IOException {
    return runConfinedSearch(json, usesGlobalStatistics, null);
  }

  /** As {@link #runSearch}, for a client that may read only the matches of {@code aliasFilter}. */
  public JsonNode runConfinedSearch(JsonNode json, boolean usesGlobalStatistics, Query aliasFilter)
      throws IOException {
    List<Shard> shards = new ArrayList<>();
    for (Copy copy : copies) {
      shards.add(
          new Shard(
              shards.size(), copy.id, copy.index, aliasFilter, searcher.acquireReader(copy.id)));
    }
    try {
      SearchBody body = SearchBodyParser.parseBody(json, null, false).body().toConfined();
      ScoreStatistics statistics =
          usesGlobalStatistics
              ? searcher.collectStatistics(new ShardSearchRequest(body, 0, null), shards, () -> {})
              : null;
      return createResponse(new ShardSearchRequest(body, 0, statistics), shards);
    } catch (WulanException exception) {
      ObjectNode response = Json.createObject().put("status", exception.getFailure().status());
      response.putObject("error").put("reason", exception.getFailure().reason());
      return response;
    } finally {
      shards.forEach(shard -> shard.reader().releaseReference());
    }
  }

  @Override
  public void close() throws IOException {
    for (Copy copy : copies) {
      copy.store.close();
    }
    provider.close();
  }

  private JsonNode createResponse(ShardSearchRequest job, List<Shard> shards) throws IOException {
    SearchBody body = job.body();
    PartialResult result = searchEachShard(job, shards);
    Hits page = result.hits().sliceHits(body.hits().from(), body.hits().size());
    Hits fetched = page.withHits(searcher.fetchHits(job, shards, page.hits(), () -> {}));
    List<Aggregation> aggregations = body.aggregations();
    while (true) {
      List<Aggregation> refined =
          AggregationReducer.planRefinement(aggregations, result.aggregations());
      if (refined == null) {
        break;
      }
      aggregations = refined;
      result =
          searchEachShard(
              new ShardSearchRequest(body.withAggregations(refined), 0, job.statistics()), shards);
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
      generator.writeStartObject();
      HitsWriter.writeHits(generator, fetched, body.hits(), false);
      AggregationWriter.writeAggregations(
          generator,
          aggregations,
          AggregationReducer.finishResults(
              aggregations, result.aggregations(), BucketLabels::formatKey),
          true,
          false);
    }
    return Json.parseJson(text.toString());
  }

  private PartialResult searchEachShard(ShardSearchRequest job, List<Shard> shards)
      throws IOException {
    List<PartialResult> parts = new ArrayList<>();
    for (Shard shard : shards) {
      parts.add(searcher.searchShards(job, List.of(shard), () -> {}));
    }
    return PartialResult.mergeResults(job.body(), parts);
  }
}
