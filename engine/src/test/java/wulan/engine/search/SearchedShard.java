package wulan.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import wulan.api.search.Hit;
import wulan.api.search.SearchBody;
import wulan.dsl.search.SearchBodyParser;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.memory.NodeMemory;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** One shard copy in a real store, and its node's searcher. */
final class SearchedShard implements AutoCloseable {
  private final IndexSchemas schemas = new IndexSchemas();
  private final IndexMetadata index;
  private final ShardId id;
  private final LuceneStoreProvider provider;
  private final ShardStore store;
  private final LuceneNodeSearcher searcher;
  private long nextSeqNo;

  SearchedShard(Path directory, String properties) throws IOException {
    this(directory, properties, FormatVersions.getLatest());
  }

  SearchedShard(Path directory, String properties, int formatVersion) throws IOException {
    index =
        new IndexMetadata(
            new IndexUuid(1),
            "listings",
            1,
            0,
            new Settings(new TreeMap<>()),
            Mapping.EMPTY.mergePatch(Json.parseJson("{\"properties\":" + properties + "}")),
            new TreeMap<>());
    id = new ShardId(index.uuid(), 0);
    provider =
        new LuceneStoreProvider(
            directory,
            schemas,
            NodeMemory.measureProcess(),
            () -> formatVersion,
            new BackgroundBudget(System::nanoTime));
    store = provider.openStore(id, index);
    searcher = new LuceneNodeSearcher(provider, schemas);
  }

  ShardStore getStore() {
    return store;
  }

  ShardSnapshot acquireSnapshot() {
    return provider.acquireSnapshot(id);
  }

  /** Adds {@code count} visible documents, whose IDs are their sequence numbers. */
  void addDocuments(int count, IntFunction<String> sourceBySeqNo) throws IOException {
    List<Operation> operations = new ArrayList<>();
    for (long end = nextSeqNo + count; nextSeqNo < end; nextSeqNo++) {
      byte[] source = sourceBySeqNo.apply((int) nextSeqNo).getBytes(UTF_8);
      operations.add(
          new Operation(
              1,
              nextSeqNo,
              "" + nextSeqNo,
              null,
              1,
              source,
              index.mapping().version(),
              Operation.NO_EXTERNAL_VERSION,
              0));
    }
    store.applyOperations(index, operations);
    store.refreshReader();
  }

  void deleteDocument(String documentId) throws IOException {
    store.applyOperations(
        index,
        List.of(
            new Operation(
                1,
                nextSeqNo++,
                documentId,
                null,
                2,
                null,
                index.mapping().version(),
                Operation.NO_EXTERNAL_VERSION,
                0)));
    store.refreshReader();
  }

  PartialResult runSearch(String json, Runnable checkDeadline) throws IOException {
    SearchBody body = SearchBodyParser.parseBody(Json.parseJson(json), null, false).body();
    Shard shard = new Shard(0, id, index, null, searcher.acquireReader(id));
    try {
      return searcher.searchShards(
          new ShardSearchRequest(body, 0, null), List.of(shard), checkDeadline);
    } finally {
      shard.reader().releaseReference();
    }
  }

  /** Returns the sequence numbers of the search's hits. */
  List<Long> findSeqNos(String json) throws IOException {
    return runSearch(json, () -> {}).hits().hits().stream().map(Hit::seqNo).toList();
  }

  @Override
  public void close() throws IOException {
    provider.close();
  }
}
