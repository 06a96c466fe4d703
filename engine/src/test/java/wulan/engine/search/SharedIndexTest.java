package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.TestIndices.waitUntil;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOBooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.query.Query;
import wulan.api.search.Hit;
import wulan.dsl.query.QueryParser;
import wulan.engine.document.IndexSchemas;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.memory.MemoryBudgets;

/** How a shared index is built and dropped, and that searches have the right answer meanwhile. */
class SharedIndexTest {
  private static final int SHARD_COUNT = 3;
  private static final int TAIL_DOC_COUNT = 20;
  private static final long TAIL_BUDGET_BYTES = 4 << 20;
  private static final String TEXT_SEARCH =
      "{\"size\":500,\"query\":{\"match\":{\"title\":\"w1 w2 sofa\"}}}";

  /** The directory of the shared files, whose calls a test can block or fail. */
  private final class ControlledDirectory extends StoreDirectory {
    ControlledDirectory(Path path) {
      super(path);
    }

    @Override
    public OutputStream createFile(String name) throws IOException {
      createPermits.acquireUninterruptibly();
      createPermits.release();
      return super.createFile(name);
    }

    @Override
    public int readFile(String name, FileChannel channel, ByteBuffer target, long offset)
        throws IOException {
      if (failsReads) {
        failedReadCount.incrementAndGet();
        throw new IOException("injected read error");
      }
      return super.readFile(name, channel, target, offset);
    }

    @Override
    public long getUsableBytes() {
      usageReadCount.incrementAndGet();
      return usableBytes;
    }
  }

  private final Semaphore createPermits = new Semaphore(1);
  private final AtomicInteger failedReadCount = new AtomicInteger();
  private final AtomicInteger usageReadCount = new AtomicInteger();
  private final MemoryBudgets memory = new MemoryBudgets();
  private final SplittableRandom random = new SplittableRandom(1);
  private final RandomSearches documents = new RandomSearches(random.split());
  private volatile boolean failsReads;
  private volatile long usableBytes = Long.MAX_VALUE;
  private Path sharedPath;
  private LuceneStoreProvider provider;
  private SearchedGroup group;

  @TempDir Path directory;

  private void openGroup(long writeBytesPerSearch) throws IOException {
    IndexSchemas schemas = new IndexSchemas();
    SharedLimits limits =
        new SharedLimits(
            64 << 20, TAIL_BUDGET_BYTES, TAIL_DOC_COUNT, 1, writeBytesPerSearch, 5, 0, 200);
    sharedPath = directory.resolve("shared");
    provider =
        memory.callBound(
            () -> TestIndices.createProvider(directory, schemas, limits, ControlledDirectory::new));
    group = new SearchedGroup(provider, schemas, SHARD_COUNT);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      editShard(shard, 200);
    }
  }

  @AfterEach
  void closeProvider() throws IOException {
    createPermits.release();
    provider.close();
  }

  private void editShard(int shard, int editCount) throws IOException {
    group.applyEdits(shard, editCount, 150, documents, random);
    group.getStore(shard).refreshReader();
  }

  private void writeDocument(int shard, String id, String source) throws IOException {
    group.applyEdit(shard, id, source);
    group.getStore(shard).refreshReader();
  }

  /** Returns the hits of all shards, which it compares with those of their own indexes. */
  private List<Hit> searchGroup(String json) throws IOException {
    List<Shard> shards = group.acquireShards(group.listShardNumbers());
    try {
      return group.compareWithSingleShards(SearchedGroup.parseJob(json), shards, json);
    } finally {
      SearchedGroup.releaseShards(shards);
    }
  }

  /** As {@link #searchGroup}, and asserts that the shared index has served the search. */
  private List<Hit> searchShared(String json) throws IOException {
    long servedCount = provider.getSharedIndexes().computeStats().servedSearchCount();
    List<Hit> hits = searchGroup(json);
    assertThat(provider.getSharedIndexes().computeStats().servedSearchCount())
        .isGreaterThan(servedCount);
    return hits;
  }

  private void searchUntil(IOBooleanSupplier condition) throws IOException {
    waitUntil(() -> !searchGroup(TEXT_SEARCH).isEmpty() && condition.get());
  }

  private void searchUntilServed(int shardCount) throws IOException {
    searchUntil(() -> provider.getSharedIndexes().computeStats().shardCount() == shardCount);
  }

  private boolean hasNoSharedFile() throws IOException {
    return !Files.exists(sharedPath) || new StoreDirectory(sharedPath).listFiles().isEmpty();
  }

  @Test
  void acquiresTheLatestReadersWithoutTheStoresUntilOneIsClosed() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    int[] numbers = {0, 1, 2};
    List<Shard> staleShards = group.acquireShards(group.listShardNumbers());
    IndexUuid index = staleShards.getFirst().id().index();
    SearchedGroup.releaseShards(staleShards);
    for (int comparedCount = 0; comparedCount < 50; ) {
      SearchedGroup.releaseShards(group.acquireShards(group.listShardNumbers()));
      int number = random.nextInt(SHARD_COUNT);
      editShard(number, 2);
      NodeSearcher.GroupReader reader = group.getSearcher().tryAcquireAligned(index, numbers);
      if (reader != null) {
        try (ShardSnapshot own = provider.acquireSnapshot(new ShardId(index, number))) {
          assertThat(((SnapshotReader) reader.getMemberReader(number)).snapshot().getVisibleSeqNo())
              .isEqualTo(own.getVisibleSeqNo());
        }
        reader.releaseReference();
        comparedCount++;
      }
    }

    SearchedGroup.releaseShards(group.acquireShards(group.listShardNumbers()));
    group.getStore(1).close();

    assertThat(group.getSearcher().tryAcquireAligned(index, numbers)).isNull();
  }

  /** Each shard has its own 3 or 50 most similar terms, and its own blended frequency. */
  @Test
  void expandsFuzzyTermsAsEachShardDoes() throws IOException {
    openGroup(Long.MAX_VALUE);
    writeDocument(0, "a", "{\"title\":\"sofa w1\",\"body\":\"sofas\"}");
    writeDocument(1, "b", "{\"title\":\"soft sofa sofa w2\"}");
    searchUntilServed(SHARD_COUNT);
    List<String> queries =
        List.of(
            "{'match':{'title':{'query':'$WORD',$OPTIONS}}}",
            "{'match':{'title':{'query':'$WORD sofa','boost':1.7,$OPTIONS}}}",
            "{'match':{'body':{'query':'$WORD sofa','operator':'and',$OPTIONS}}}",
            "{'multi_match':{'query':'$WORD sofx','fields':['title^3','body'],'tie_breaker':0.3,$OPTIONS}}",
            "{'bool':{'must':{'multi_match':{'query':'sofx $WORD','type':'most_fields','fields':['title','body'],$OPTIONS}},"
                + "'should':{'term':{'kind':'k1'}},'filter':{'range':{'price':{'gt':9}}}}}");
    int hitCount = 0;
    for (int i = 0; i < 200; i++) {
      editShard(random.nextInt(SHARD_COUNT), 2);
      String options =
          "'fuzziness':%d,'max_expansions':%d"
              .formatted(random.nextInt(3), random.nextBoolean() ? 3 : 50);
      String query =
          queries
              .get(i % queries.size())
              .replace("$WORD", "w" + random.nextInt(400))
              .replace("$OPTIONS", options);
      String json = "{'size':%d,'query':%s}".formatted(random.nextBoolean() ? 5 : 500, query);
      hitCount += searchShared(json.replace('\'', '"')).size();
    }
    assertThat(hitCount).isGreaterThan(2_000);
  }

  @Test
  void rescoresTheWindowOfEachShard() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    String stage = "{'window_size':%d,'query':{'score_mode':'%s','rescore_query':%s}}";
    int hitCount = 0;
    for (int i = 0; i < 100; i++) {
      editShard(random.nextInt(SHARD_COUNT), 2);
      String json =
          "{'size':%d,'query':{'match':{'%s':'w1 w%d'}},'rescore':[%s,%s]}"
              .formatted(
                  random.nextInt(1, 12),
                  random.nextBoolean() ? "title" : "body",
                  random.nextInt(20),
                  stage.formatted(
                      random.nextInt(1, 60), "total", "{'match_phrase':{'body':'w1 w2'}}"),
                  stage.formatted(
                      random.nextInt(1, 20),
                      "multiply",
                      "{'function_score':{'exp':{'price':{'origin':300,'scale':900}}}}"));
      hitCount += searchShared(json.replace('\'', '"')).size();
    }
    assertThat(hitCount).isGreaterThan(300);
  }

  @Test
  void ordersAMemberOnlyForFrequentSearchesOfItsOwnIndex() throws IOException {
    openGroup(Long.MAX_VALUE);
    for (int id = 0; id < 3_000; id++) {
      group.applyEdit(0, "large" + id, "{\"kind\":\"k1\"}");
    }
    group.waitUntilServed();
    FilterStatistics statistics = provider.findFilterStatistics(new ShardId(new IndexUuid(1), 0));
    long sampleCount = statistics.getSampleCount();
    ShardSearchRequest job = SearchedGroup.parseJob("{\"query\":{\"term\":{\"kind\":\"k2\"}}}");
    List<Shard> shards = group.acquireShards(List.of(0));

    group.getSearcher().searchShards(job, shards, () -> {});
    group.getSearcher().searchShards(job, shards, () -> {});
    assertThat(statistics.getSampleCount()).isEqualTo(sampleCount);

    waitUntil(
        () -> {
          group.getSearcher().searchShards(job, shards, () -> {});
          return statistics.getSampleCount() > sampleCount;
        });
    SearchedGroup.releaseShards(shards);
  }

  @Test
  void fetchesAHitByItsSequenceNumber() throws IOException {
    openGroup(Long.MAX_VALUE);
    writeDocument(1, "a", "{\"title\":\"sofa\"}");
    searchUntilServed(SHARD_COUNT);
    ShardSearchRequest job = SearchedGroup.parseJob("{\"query\":{\"match\":{\"title\":\"sofa\"}}}");
    List<Shard> shards = group.acquireShards(group.listShardNumbers());
    try {
      List<Hit> hits = group.getSearcher().searchShards(job, shards, () -> {}).hits().hits();
      assertThat(hits).extracting(Hit::doc).containsExactly(Hit.UNRESOLVED_DOC);
      assertThat(group.getSearcher().fetchHits(job, shards, hits, () -> {}))
          .extracting(hit -> hit.content().id())
          .containsExactly("a");
    } finally {
      SearchedGroup.releaseShards(shards);
    }
  }

  @Test
  void showsEachWriteAtItsRefresh() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    String json = "{\"query\":{\"match\":{\"title\":\"sofa\"}}}";

    group.applyEdit(1, "a", "{\"title\":\"sofa\"}");
    writeDocument(2, "b", "{\"title\":\"table\"}");
    assertThat(searchShared(json)).isEmpty();
    group.getStore(1).refreshReader();
    assertThat(searchShared(json)).hasSize(1);
    writeDocument(1, "a", null);
    assertThat(searchShared(json)).isEmpty();
  }

  @Test
  void keepsTheViewOfAcquiredReaders() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    List<Hit> expected = searchShared(TEXT_SEARCH);
    List<Shard> shards = group.acquireShards(group.listShardNumbers());

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      editShard(shard, 100);
      searchShared(TEXT_SEARCH);
      group.getStore(shard).forceMerge(1, () -> false);
    }
    group.getStore(0).close();
    provider.getSharedIndexes().setEnabled(false);
    waitUntil(() -> provider.getSharedIndexes().computeStats().dropCount() == 1);

    assertThat(group.compareWithSingleShards(SearchedGroup.parseJob(TEXT_SEARCH), shards, ""))
        .isEqualTo(expected);
    SearchedGroup.releaseShards(shards);
    waitUntil(this::hasNoSharedFile);
  }

  @Test
  void repeatsTheDeletionsDuringAnImportAndAFlush() throws IOException {
    openGroup(Long.MAX_VALUE);
    for (int round = 0; round < 2; round++) {
      createPermits.acquireUninterruptibly();
      editShard(0, 3 * TAIL_DOC_COUNT);
      searchUntil(createPermits::hasQueuedThreads);
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        editShard(shard, 100);
        searchGroup(TEXT_SEARCH);
      }
      long fileBytes = provider.getSharedIndexes().computeStats().fileBytes();
      createPermits.release();

      searchUntil(() -> provider.getSharedIndexes().computeStats().fileBytes() != fileBytes);
      searchUntilServed(SHARD_COUNT);
      searchShared(TEXT_SEARCH);
    }
    assertThat(provider.getSharedIndexes().computeStats().dropCount()).isZero();
  }

  /** A flush replaces a small file without a live document, while its other inputs are edited. */
  @Test
  void repeatsTheDeletionsDuringAMergeBesideASegmentWithoutALiveDocument() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    // At a FLUSH_SIZE_RATIO of 3, the last flush merges this file, and the one before it does not.
    flushDocuments("kept", 3 * TAIL_DOC_COUNT + 10);
    flushDocuments("replaced", TAIL_DOC_COUNT);
    assertThat(provider.getSharedIndexes().computeStats().segmentCount()).isEqualTo(3);

    createPermits.acquireUninterruptibly();
    writeDocuments("replaced", TAIL_DOC_COUNT + 10);
    waitUntil(createPermits::hasQueuedThreads);
    writeDocument(0, "kept3", null);
    writeDocument(0, "replaced5", null);
    createPermits.release();
    searchUntil(() -> provider.getSharedIndexes().computeStats().segmentCount() == 2);

    assertThat(provider.getSharedIndexes().computeStats().lastFailure()).isNull();
    assertThat(searchShared("{\"size\":500,\"query\":{\"match\":{\"title\":\"sofa\"}}}"))
        .hasSize(4 * TAIL_DOC_COUNT + 18);
  }

  /** Writes the IDs from {@code idPrefix + 0} on to shard 0, and publishes them in one refresh. */
  private void writeDocuments(String idPrefix, int docCount) throws IOException {
    for (int i = 0; i < docCount; i++) {
      group.applyEdit(0, idPrefix + i, "{\"title\":\"sofa\"}");
    }
    group.getStore(0).refreshReader();
  }

  /** The flush must add a file: one that replaces another can have the same padded size. */
  private void flushDocuments(String idPrefix, int docCount) throws IOException {
    long fileBytes = provider.getSharedIndexes().computeStats().fileBytes();
    writeDocuments(idPrefix, docCount);
    waitUntil(() -> provider.getSharedIndexes().computeStats().fileBytes() != fileBytes);
  }

  @Test
  void forgetsTheWritesThatAReopenedCopyHasLost() throws IOException {
    openGroup(Long.MAX_VALUE);
    group.getStore(1).commitStore(new byte[0]);
    searchUntilServed(SHARD_COUNT);
    writeDocument(1, "a", "{\"title\":\"sofa\"}");

    group.getStore(1).close();
    group.openShard(1);
    // This write has the sequence number of the lost one.
    writeDocument(1, "b", "{\"title\":\"table\"}");
    searchUntilServed(SHARD_COUNT);

    assertThat(searchShared("{\"query\":{\"match\":{\"title\":\"sofa\"}}}")).isEmpty();
    assertThat(searchShared("{\"query\":{\"match\":{\"title\":\"table\"}}}")).hasSize(1);
  }

  /** The shared tail has the lost writes, so the keys of the copy's next writes fall. */
  @Test
  void editsTheDocumentsWhoseKeysAReopenedCopyReuses() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    // Behind a blocked flush, all later writes go to the same tail.
    createPermits.acquireUninterruptibly();
    editShard(0, 3 * TAIL_DOC_COUNT);
    waitUntil(createPermits::hasQueuedThreads);
    writeDocument(1, "committed", "{\"title\":\"sofa\"}");
    group.getStore(1).commitStore(new byte[0]);
    for (int i = 0; i < 5; i++) {
      writeDocument(1, "lost" + i, "{\"title\":\"sofa\"}");
    }
    String json = "{\"query\":{\"match\":{\"title\":\"sofa\"}}}";

    group.getStore(1).close();
    group.openShard(1);
    searchUntilServed(SHARD_COUNT);
    writeDocument(1, "a", "{\"title\":\"sofa\"}");
    writeDocument(1, "b", "{\"title\":\"sofa\"}");
    assertThat(searchShared(json)).hasSize(3);
    writeDocument(1, "a", null);
    writeDocument(1, "committed", null);

    assertThat(searchShared(json)).hasSize(1);
    assertThat(provider.getSharedIndexes().computeStats().lastFailure()).isNull();
  }

  @Test
  void searchesAFieldThatWasAddedAfterTheBuild() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);

    group.addFields("{\"color\":{\"type\":\"text\"}}");
    writeDocument(0, "a", "{\"color\":\"dark red\"}");
    writeDocument(2, "a", "{\"color\":\"red\"}");

    assertThat(searchShared("{\"query\":{\"match\":{\"color\":\"red\"}}}")).hasSize(2);
  }

  @Test
  void leavesOutAShardWhileItHasAnIncompleteDocument() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);

    writeDocument(1, "a", "{\"title\":");

    assertThat(provider.getSharedIndexes().computeStats().shardCount()).isEqualTo(SHARD_COUNT - 1);
    for (int attempt = 0; attempt < 50; attempt++) {
      List<Shard> shards = group.acquireShards(group.listShardNumbers());
      assertThatThrownBy(
              () ->
                  group
                      .getSearcher()
                      .searchShards(SearchedGroup.parseJob(TEXT_SEARCH), shards, () -> {}))
          .hasMessageContaining("document [a] is not fully indexed");
      SearchedGroup.releaseShards(shards);
    }
    writeDocument(1, "a", null);
    searchUntilServed(SHARD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"body", "tags"})
  void leavesOutAShardWhoseUnrefreshedWritesTakeTooMuchHeap(String field) throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);

    for (int i = 0; i < 150; i++) {
      group.applyEdit(
          0,
          "large" + i,
          "{\"title\":\"long\",\"%s\":\"%s\"}".formatted(field, "word ".repeat(2_000)));
    }

    assertThat(provider.getSharedIndexes().computeStats().shardCount()).isEqualTo(SHARD_COUNT - 1);
    searchGroup(TEXT_SEARCH);
    group.getStore(0).refreshReader();
    searchUntilServed(SHARD_COUNT);
    assertThat(searchShared("{\"size\":500,\"query\":{\"match\":{\"title\":\"long\"}}}"))
        .hasSize(150);
  }

  @Test
  void leavesOutAShardWithAWriteThatIsExpensiveToIndex() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    String text =
        IntStream.range(0, 50_000).mapToObj(i -> "t" + i).collect(Collectors.joining(" "));

    group.applyEdit(0, "large", "{\"body\":\"" + text + "\"}");

    assertThat(provider.getSharedIndexes().computeStats().shardCount()).isEqualTo(SHARD_COUNT - 1);
  }

  @Test
  void flushesATailThatReceivesNoMoreWrites() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    long fileBytes = provider.getSharedIndexes().computeStats().fileBytes();

    writeDocument(0, "a", "{\"title\":\"sofa\"}");
    writeDocument(1, "a", "{\"title\":\"sofa\"}");

    waitUntil(() -> provider.getSharedIndexes().computeStats().fileBytes() != fileBytes);
  }

  @Test
  void isDroppedWhenItsFlushesFallBehind() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    createPermits.acquireUninterruptibly();

    waitUntil(
        () -> {
          editShard(random.nextInt(SHARD_COUNT), 100);
          return provider.getSharedIndexes().computeStats().dropCount() > 0;
        });

    searchGroup(TEXT_SEARCH);
    createPermits.release();
    searchUntilServed(SHARD_COUNT);
  }

  @Test
  void isDroppedWhenItsWritesCostMoreThanItSaves() throws IOException {
    openGroup(1);
    searchUntilServed(SHARD_COUNT);

    editShard(0, 100);

    waitUntil(
        () -> provider.getSharedIndexes().computeStats().dropCount() == 1 && hasNoSharedFile());
  }

  @Test
  void givesUpItsDiskSpace() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);

    usableBytes = 1 << 20;
    searchUntil(
        () -> provider.getSharedIndexes().computeStats().dropCount() > 0 && hasNoSharedFile());
    editShard(0, 100);
    searchGroup(TEXT_SEARCH);
    assertThat(provider.getSharedIndexes().computeStats().shardCount()).isZero();

    usableBytes = Long.MAX_VALUE;
    searchUntilServed(SHARD_COUNT);
  }

  @Test
  void staysBelowTheFloodStageButNotTheLowWatermark() throws IOException {
    openGroup(Long.MAX_VALUE);
    provider.getSharedIndexes().setDiskReserves(() -> 50L << 30, () -> 0, () -> 150L << 30);
    usableBytes = 100L << 30;
    searchUntilServed(SHARD_COUNT);
    long importedDocCount = provider.getSharedIndexes().computeStats().importedDocCount();

    usableBytes = (50L << 30) + 1;
    searchUntil(
        () -> provider.getSharedIndexes().computeStats().dropCount() > 0 && hasNoSharedFile());
    // Without a shared file, only an import reads the free bytes.
    int readCount = usageReadCount.get();
    searchUntil(() -> usageReadCount.get() > readCount + 1);
    assertThat(provider.getSharedIndexes().computeStats().importedDocCount())
        .isEqualTo(importedDocCount);

    usableBytes = 100L << 30;
    searchUntilServed(SHARD_COUNT);
  }

  @Test
  void takesNoDiskPastTheHighWatermark() throws IOException {
    openGroup(Long.MAX_VALUE);
    provider
        .getSharedIndexes()
        .setDiskReserves(() -> 50L << 30, () -> 100L << 30, () -> 150L << 30);
    usableBytes = 101L << 30;
    searchUntilServed(SHARD_COUNT);
    long importedDocCount = provider.getSharedIndexes().computeStats().importedDocCount();

    usableBytes = (100L << 30) + 1;
    searchUntil(
        () -> provider.getSharedIndexes().computeStats().dropCount() > 0 && hasNoSharedFile());
    int readCount = usageReadCount.get();
    searchUntil(() -> usageReadCount.get() > readCount + 3);
    assertThat(provider.getSharedIndexes().computeStats().importedDocCount())
        .isEqualTo(importedDocCount);

    // The stores alone are past the watermark.
    usableBytes = 90L << 30;
    searchUntilServed(SHARD_COUNT);
  }

  @Test
  void failsNoShardWhenItsFilesAreUnreadable() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);

    failsReads = true;
    editShard(0, 3 * TAIL_DOC_COUNT);
    searchUntil(
        () ->
            provider.getSharedIndexes().computeStats().dropCount() > 0
                && failedReadCount.get() > 2);
    failsReads = false;

    searchUntilServed(SHARD_COUNT);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(group.getStore(shard).findFault()).isNull();
    }
  }

  @Test
  void deletesAFileWithAnUnknownKindOfName() throws IOException {
    Path file = Files.createDirectories(directory.resolve("shared")).resolve("segment-1");
    Files.writeString(file, "partial");

    openGroup(Long.MAX_VALUE);

    assertThat(file).doesNotExist();
    assertThat(provider.listShards()).hasSize(SHARD_COUNT);
  }

  @Test
  void releasesItsHeapAndFilesWithItsLastShard() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    editShard(0, 50);
    group.applyEdits(1, 5, 150, documents, random);

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      group.getStore(shard).close();
    }

    waitUntil(() -> hasNoSharedFile() && memory.heap.getUsedBytes() == 0);
  }

  @Test
  void appliesAnAliasFilterAndConfinesItsStatistics() throws IOException {
    openGroup(Long.MAX_VALUE);
    searchUntilServed(SHARD_COUNT);
    Query filter = QueryParser.parseQuery(Json.parseJson("{\"term\":{\"kind\":\"k1\"}}"));
    List<Shard> shards =
        group.acquireShards(group.listShardNumbers()).stream()
            .map(
                shard ->
                    new Shard(shard.ordinal(), shard.id(), shard.index(), filter, shard.reader()))
            .toList();
    ShardSearchRequest job = SearchedGroup.parseJob(TEXT_SEARCH);

    List<Hit> filtered = group.compareWithSingleShards(job, shards, "filtered");
    List<Hit> confined =
        group.compareWithSingleShards(job.withBody(job.body().toConfined()), shards, "confined");

    assertThat(confined).hasSameSizeAs(filtered).isNotEqualTo(filtered);
    assertThat(filtered).hasSizeLessThan(searchGroup(TEXT_SEARCH).size());
    SearchedGroup.releaseShards(shards);
  }
}
