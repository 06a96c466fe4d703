package wulan.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.aggregation.KeyFormatter;
import wulan.api.search.Hit;
import wulan.api.search.SearchBody;
import wulan.dsl.search.SearchBodyParser;
import wulan.engine.document.IndexSchemas;
import wulan.engine.index.Prefetcher;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engineapi.search.AlignedShards;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.rest.aggregation.AggregationWriter;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** A node's copies of the shards of one index of {@link RandomSearches}, and their searcher. */
final class SearchedGroup {
  /** The ordinal of shard 0, as if the search had an earlier index. */
  private static final int FIRST_ORDINAL = 3;

  private static final int PART_COUNT = 3;

  private final LuceneStoreProvider provider;
  private final LuceneNodeSearcher searcher;
  private final AtomicInteger acquisitionCount = new AtomicInteger();
  private final Settings settings;
  private final ShardStore[] stores;
  private final long[] nextSeqNos;
  private volatile IndexMetadata index;
  private int splitSearchCount;

  SearchedGroup(LuceneStoreProvider provider, IndexSchemas schemas, int shardCount)
      throws IOException {
    this(provider, schemas, shardCount, Settings.EMPTY);
  }

  SearchedGroup(
      LuceneStoreProvider provider, IndexSchemas schemas, int shardCount, Settings settings)
      throws IOException {
    this.settings = settings;
    this.provider = provider;
    searcher = new LuceneNodeSearcher(provider, schemas);
    stores = new ShardStore[shardCount];
    nextSeqNos = new long[shardCount];
    index = createIndex(patchMapping(Mapping.EMPTY, RandomSearches.PROPERTIES));
    for (int shard = 0; shard < shardCount; shard++) {
      openShard(shard);
    }
  }

  private IndexMetadata createIndex(Mapping mapping) {
    return new IndexMetadata(
        new IndexUuid(1), "listings", stores.length, 0, settings, mapping, new TreeMap<>());
  }

  private static Mapping patchMapping(Mapping mapping, String properties) {
    return mapping.mergePatch(Json.parseJson("{\"properties\":" + properties + "}"));
  }

  void addFields(String properties) {
    index = createIndex(patchMapping(index.mapping(), properties));
  }

  LuceneNodeSearcher getSearcher() {
    return searcher;
  }

  ShardStore getStore(int shard) {
    return stores[shard];
  }

  List<Integer> listShardNumbers() {
    return IntStream.range(0, stores.length).boxed().toList();
  }

  /** Opens the copy at its last commit, so that it loses its later operations. */
  void openShard(int shard) throws IOException {
    stores[shard] = provider.openStore(new ShardId(index.uuid(), shard), index);
    nextSeqNos[shard] = stores[shard].getLastCommit().seqNo() + 1;
  }

  /** Applies a write, or a delete if {@code source} is null, without a refresh. */
  void applyEdit(int shard, String id, String source) throws IOException {
    stores[shard].applyOperations(index, List.of(createOperation(shard, id, source)));
  }

  /**
   * Applies random edits of IDs below {@code idCount}, which all shards have, without a refresh.
   */
  void applyEdits(
      int shard, int editCount, int idCount, RandomSearches documents, SplittableRandom random)
      throws IOException {
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < editCount; i++) {
      String source = random.nextInt(10) == 0 ? null : documents.generateDocument();
      operations.add(createOperation(shard, "id" + random.nextInt(idCount), source));
    }
    stores[shard].applyOperations(index, operations);
  }

  private Operation createOperation(int shard, String id, String source) {
    long seqNo = nextSeqNos[shard]++;
    return new Operation(
        1,
        seqNo,
        id,
        null,
        seqNo + 1,
        source == null ? null : source.getBytes(UTF_8),
        index.mapping().version(),
        Operation.NO_EXTERNAL_VERSION,
        0);
  }

  /** Refreshes and searches all shards until the shared index serves them. */
  void waitUntilServed() throws IOException {
    ShardSearchRequest job = parseJob("{\"query\":{\"term\":{\"kind\":\"k1\"}}}");
    TestIndices.waitUntil(
        () -> {
          refreshShards();
          List<Shard> shards = acquireShards(listShardNumbers());
          searcher.searchShards(job, shards, () -> {});
          releaseShards(shards);
          return provider.getSharedIndexes().computeStats().shardCount() == stores.length;
        });
  }

  void refreshShards() throws IOException {
    for (ShardStore store : stores) {
      store.refreshReader();
    }
  }

  /** Acquires the ascending shards {@code numbers} in either of the ways that a node does. */
  List<Shard> acquireShards(List<Integer> numbers) {
    List<Shard> shards = new ArrayList<>();
    for (int number : numbers) {
      ShardId id = new ShardId(index.uuid(), number);
      shards.add(new Shard(FIRST_ORDINAL + number, id, index, null, searcher.acquireReader(id)));
    }
    searcher.alignReaders(shards);
    int[] shardNumbers = numbers.stream().mapToInt(Integer::intValue).toArray();
    NodeSearcher.GroupReader reader =
        acquisitionCount.getAndIncrement() % 3 == 0
            ? null
            : searcher.tryAcquireAligned(index.uuid(), shardNumbers);
    if (reader == null) {
      return shards;
    }
    releaseShards(shards);
    return new AlignedShards(reader, index, null, FIRST_ORDINAL, shardNumbers);
  }

  static void releaseShards(List<Shard> shards) {
    AlignedShards.listReferences(shards).forEach(NodeSearcher.ShardReader::releaseReference);
  }

  static ShardSearchRequest parseJob(String json) {
    return new ShardSearchRequest(
        SearchBodyParser.parseBody(Json.parseJson(json), null, false).body(), 0, null);
  }

  /**
   * Asserts that one search of {@code shards} equals the merge of a search of each one, and returns
   * its hits.
   */
  List<Hit> compareWithSingleShards(ShardSearchRequest job, List<Shard> shards, String description)
      throws IOException {
    SearchBody body = job.body();
    List<PartialResult> parts = new ArrayList<>();
    for (Shard shard : shards) {
      parts.add(searcher.searchShards(job, List.of(shard), () -> {}));
    }
    PartialResult expected = PartialResult.mergeResults(body, parts);
    PartialResult actual = resolveDocs(searcher.searchShards(job, shards, () -> {}), shards);
    assertEqualResults(body, expected, actual, description);
    if (Math.floorMod(description.hashCode(), 4) == 0 && body.rescore() == null) {
      compareParts(job, shards, expected, description + " in parts");
    }
    return actual.hits().hits();
  }

  static PartialResult resolveDocs(PartialResult result, List<Shard> shards) throws IOException {
    return result.withHits(IndexFetch.resolveDocs(shards, result.hits().hits(), new Prefetcher()));
  }

  private void compareParts(
      ShardSearchRequest job, List<Shard> shards, PartialResult expected, String description)
      throws IOException {
    NodeSearcher.PreparedSearch search = searcher.prepareSearch(job);
    List<PartialResult> parts = new ArrayList<>();
    for (int part = 0; part < PART_COUNT; part++) {
      parts.add(search.trySearchPart(shards, part, PART_COUNT, () -> {}));
    }
    if (!parts.contains(null)) {
      PartialResult actual = resolveDocs(PartialResult.mergeResults(job.body(), parts), shards);
      assertEqualResults(job.body(), expected, actual, description);
      splitSearchCount++;
    }
  }

  /** Returns how many searches were also compared in parts of their documents. */
  int getSplitSearchCount() {
    return splitSearchCount;
  }

  static void assertEqualResults(
      SearchBody body, PartialResult expected, PartialResult actual, String description)
      throws IOException {
    assertThat(actual.hits().hits())
        .as(description)
        .containsExactlyElementsOf(expected.hits().hits());
    assertThat((Object) actual.hits().maxScore())
        .as(description)
        .isEqualTo(expected.hits().maxScore());
    long countLimit = body.totalHitsLimit() + 1L;
    assertThat(Math.min(actual.hits().totalCount(), countLimit))
        .as(description)
        .isEqualTo(Math.min(expected.hits().totalCount(), countLimit));
    assertThat(actual.terminatedEarly()).as(description).isEqualTo(expected.terminatedEarly());
    assertThat(formatAggregations(body, actual))
        .as(description)
        .isEqualTo(formatAggregations(body, expected));
  }

  private static String formatAggregations(SearchBody body, PartialResult result)
      throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
      generator.writeStartObject();
      AggregationWriter.writeAggregations(
          generator,
          body.aggregations(),
          AggregationReducer.finishResults(
              body.aggregations(), result.aggregations(), KeyFormatter.RAW),
          false,
          false);
    }
    return text.toString();
  }
}
