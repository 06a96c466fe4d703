package wulan.server.kernel;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.dsl.search.SearchBodyParser;
import wulan.engine.document.IndexSchemas;
import wulan.engine.search.LuceneNodeSearcher;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** Real stores and their searcher. Every compared build must have the methods that it calls. */
public final class StoredShardGroup implements ShardGroup {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final int PAGE_SIZE = 20;

  /** Release 0.3.0 has no shared index, so only other builds may link the calls for it. */
  private static final boolean HAS_SHARED_INDEX =
      Arrays.stream(LuceneNodeSearcher.class.getMethods())
          .anyMatch(method -> method.getName().equals("alignReaders"));

  private final IndexMetadata index;
  private final LuceneStoreProvider provider;
  private final LuceneNodeSearcher searcher;
  private final List<ShardStore> stores = new ArrayList<>();
  private boolean fetchesHits;

  public StoredShardGroup(
      Path directory, int shardCount, String mappings, List<String> synonymRules)
      throws IOException {
    SortedMap<String, JsonNode> settings = new TreeMap<>();
    Map.of(
            "filter.rules.type",
            "synonym_graph",
            "filter.rules.synonyms",
            synonymRules,
            "analyzer.synonyms.tokenizer",
            "standard",
            "analyzer.synonyms.filter",
            "lowercase,rules")
        .forEach(
            (key, value) -> settings.put("index.analysis." + key, Json.MAPPER.valueToTree(value)));
    index =
        createRecord(
            IndexMetadata.class,
            Map.of(
                "uuid",
                new IndexUuid(1),
                "name",
                "listings",
                "shardCount",
                shardCount,
                "settings",
                new Settings(settings),
                "mapping",
                Mapping.EMPTY.mergePatch(Json.parseJson(mappings)),
                "aliases",
                new TreeMap<>(),
                "analysisVersion",
                IndexMetadata.LATEST_ANALYSIS_VERSION));
    IndexSchemas schemas = new IndexSchemas();
    provider = new LuceneStoreProvider(directory, schemas);
    searcher = new LuceneNodeSearcher(provider, schemas);
    for (int shard = 0; shard < shardCount; shard++) {
      stores.add(provider.openStore(new ShardId(index.uuid(), shard), index));
    }
  }

  @Override
  public void enableFetch() {
    fetchesHits = true;
  }

  @Override
  public void applyEdits(int shard, List<Edit> edits) throws IOException {
    List<Operation> operations = new ArrayList<>();
    for (Edit edit : edits) {
      Map<String, Object> components = new HashMap<>();
      components.put("primaryTerm", 1L);
      components.put("seqNo", edit.seqNo());
      components.put("id", edit.id());
      components.put("version", edit.version());
      components.put("source", edit.source());
      components.put("mappingVersion", index.mapping().version());
      components.put("externalVersion", Operation.NO_EXTERNAL_VERSION);
      operations.add(createRecord(Operation.class, components));
    }
    stores.get(shard).applyOperations(index, operations);
    stores.get(shard).refreshReader();
  }

  @Override
  public void commitShards() throws IOException {
    for (ShardStore store : stores) {
      store.commitStore(new byte[0]);
    }
  }

  @Override
  public boolean isBuildingSharedIndex() {
    return HAS_SHARED_INDEX
        && stores.size() > 1
        && provider.getSharedIndexes().computeStats().shardCount() < stores.size();
  }

  @Override
  public String describeSharedIndex() {
    return HAS_SHARED_INDEX ? provider.getSharedIndexes().computeStats().toString() : "";
  }

  @Override
  public void mergeShards() throws IOException {
    for (ShardStore store : stores) {
      store.forceMerge(1);
    }
  }

  @Override
  public List<Result> runSearches(List<String> bodies) throws IOException {
    List<ShardSearchRequest> jobs = new ArrayList<>();
    for (String json : bodies) {
      SearchBody body = SearchBodyParser.parseBody(Json.parseJson(json), null, false).body();
      jobs.add(createRecord(ShardSearchRequest.class, Map.of("body", body)));
    }
    Hits[] hits = new Hits[jobs.size()];
    long[] cpuNanos = new long[jobs.size()];
    long[] allocatedBytes = new long[jobs.size()];
    for (int i = 0; i < hits.length; i++) {
      // A store counts acquisitions as searches, and selects its tail size and merges by them.
      List<Shard> shards = new ArrayList<>();
      for (int shard = 0; shard < stores.size(); shard++) {
        ShardId id = new ShardId(index.uuid(), shard);
        shards.add(new Shard(shard, id, index, null, searcher.acquireReader(id)));
      }
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      if (HAS_SHARED_INDEX) {
        searcher.alignReaders(shards);
      }
      hits[i] = runSearch(jobs.get(i), shards);
      cpuNanos[i] = THREADS.getCurrentThreadCpuTime() - startNanos;
      allocatedBytes[i] = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      shards.forEach(shard -> shard.reader().releaseReference());
    }
    return IntStream.range(0, hits.length)
        .mapToObj(
            i ->
                new Result(
                    cpuNanos[i],
                    allocatedBytes[i],
                    hits[i].totalCount(),
                    hits[i].hits().stream().map(StoredShardGroup::describeHit).toList().toString()))
        .toList();
  }

  private static String describeHit(Hit hit) {
    return hit.shardOrdinal() + "/" + hit.seqNo() + " " + hit.score() + " " + hit.sortValues();
  }

  private Hits runSearch(ShardSearchRequest job, List<Shard> shards) throws IOException {
    Hits hits = searcher.searchShards(job, shards, () -> {}).hits();
    if (fetchesHits) {
      List<Hit> ranked = hits.hits();
      searcher.fetchHits(
          job,
          shards,
          ranked.subList(Math.max(0, ranked.size() - PAGE_SIZE), ranked.size()),
          () -> {});
    }
    return hits;
  }

  @Override
  public List<Integer> listSegmentSizes(int shard) {
    try (ShardSnapshot snapshot = provider.acquireSnapshot(new ShardId(index.uuid(), shard))) {
      return snapshot.getReader().leaves().stream().map(leaf -> leaf.reader().maxDoc()).toList();
    }
  }

  @Override
  public void close() throws IOException {
    provider.close();
  }

  /** Records gain components between builds. One that is not in {@code values} is empty or 0. */
  private static <T extends Record> T createRecord(Class<T> type, Map<String, Object> values) {
    Map<Class<?>, Object> defaults =
        Map.of(long.class, 0L, int.class, 0, boolean.class, false, List.class, List.of());
    RecordComponent[] components = type.getRecordComponents();
    try {
      return type.getConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              Arrays.stream(components)
                  .map(part -> values.getOrDefault(part.getName(), defaults.get(part.getType())))
                  .toArray());
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot create a " + type.getName(), exception);
    }
  }
}
