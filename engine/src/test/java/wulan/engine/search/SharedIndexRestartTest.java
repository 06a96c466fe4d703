package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.TestIndices.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.search.Hit;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedIndexes;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;

/** A shared index reuses its documents for a shard that returns, if the shard has the same ones. */
class SharedIndexRestartTest {
  private static final int SHARD_COUNT = 4;
  private static final int DOC_COUNT = 50;
  private static final int TAIL_DOC_COUNT = 20;
  private static final String ALL_DOCUMENTS =
      "{\"size\":2000,\"sort\":[\"price\"],\"aggs\":{\"a\":{\"nested\":{\"path\":\"parts\"}}}}";

  private enum Damage {
    FLIPPED_BIT,
    ZEROED_START,
    TRUNCATED,
    EMPTY,
    OTHER_VERSION;

    byte[] applyTo(byte[] content) {
      byte[] damaged = content.clone();
      switch (this) {
        // The middle of the index, which two sectors of padding follow.
        case FLIPPED_BIT -> damaged[(content.length - 2 * 4096) / 2] ^= 1;
        case ZEROED_START -> Arrays.fill(damaged, 0, content.length / 2, (byte) 0);
        case TRUNCATED -> damaged = Arrays.copyOf(content, content.length / 2);
        case EMPTY -> damaged = new byte[0];
        // The last byte of the header, after the magic number and the name.
        case OTHER_VERSION -> damaged[4 + 1 + "WulanSharedSegment".length() + 3]++;
      }
      return damaged;
    }
  }

  private final IndexSchemas schemas = new IndexSchemas();

  private int dormantTickCount = Integer.MAX_VALUE;
  private LuceneStoreProvider provider;
  private SearchedGroup group;

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.test.seed_count", 2));
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  private void openProvider() throws IOException {
    SharedLimits limits =
        new SharedLimits(
            64 << 20, 64 << 20, TAIL_DOC_COUNT, 1, Long.MAX_VALUE, 5, 0, dormantTickCount);
    provider = TestIndices.createProvider(directory, schemas, limits, FormatVersions.getLatest());
  }

  /** Opens every shard at its last commit. */
  private void startNode() throws IOException {
    openProvider();
    group = new SearchedGroup(provider, schemas, SHARD_COUNT);
  }

  /** Starts a node whose shared index has the committed documents of each shard in one file. */
  private void buildIndex() throws IOException {
    startNode();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      writeDocuments(shard, "id", DOC_COUNT, "sofa");
      group.getStore(shard).commitStore(new byte[0]);
    }
    searchUntilServed();
  }

  private void writeDocuments(int shard, String idPrefix, int docCount, String title)
      throws IOException {
    for (int i = 0; i < docCount; i++) {
      group.applyEdit(
          shard, idPrefix + i, "{\"title\":\"%s\",\"parts\":[{\"name\":\"a\"}]}".formatted(title));
    }
    group.getStore(shard).refreshReader();
  }

  private SharedIndexes.Stats getStats() {
    return provider.getSharedIndexes().computeStats();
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

  private void searchUntilServed() throws IOException {
    waitUntil(
        () -> {
          searchGroup(ALL_DOCUMENTS);
          return getStats().shardCount() == SHARD_COUNT;
        });
  }

  /** Returns the hits for {@code title}, and asserts that the shared index has served them. */
  private int countSharedHits(String title) throws IOException {
    long servedCount = getStats().servedSearchCount();
    List<Hit> hits =
        searchGroup("{\"size\":2000,\"query\":{\"match\":{\"title\":\"%s\"}}}".formatted(title));
    assertThat(getStats().servedSearchCount()).isGreaterThan(servedCount);
    assertThat(getStats().lastFailure()).isNull();
    return hits.size();
  }

  private List<Path> listSharedFiles() throws IOException {
    Path path = directory.resolve("shared");
    return new StoreDirectory(path).listFiles().stream().map(path::resolve).toList();
  }

  private static ShardId getShardId(int shard) {
    return new ShardId(new IndexUuid(1), shard);
  }

  @Test
  void servesAfterARestartWithoutASearchOrAnImport() throws IOException {
    buildIndex();

    provider.close();
    startNode();

    waitUntil(() -> getStats().shardCount() == SHARD_COUNT);
    assertThat(countSharedHits("sofa")).isEqualTo(SHARD_COUNT * DOC_COUNT);
    assertThat(getStats().importedDocCount()).isZero();
  }

  @Test
  void reportsAShardAsReturningUntilItIsServed() throws IOException {
    startNode();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      writeDocuments(shard, "id", DOC_COUNT, "sofa");
      group.getStore(shard).commitStore(new byte[0]);
    }
    writeDocuments(0, "uncommitted", 1, "sofa");
    searchUntilServed();
    provider.close();
    startNode();

    waitUntil(() -> getStats().shardCount() == SHARD_COUNT - 1);
    assertThat(provider.getSharedIndexes().hasReturningShard()).isTrue();

    writeDocuments(0, "uncommitted", 1, "sofa");
    waitUntil(() -> !provider.getSharedIndexes().hasReturningShard());
    assertThat(getStats().shardCount()).isEqualTo(SHARD_COUNT);
  }

  @Test
  void importsAnArrivingCopyBeforeASearchNamesIt() throws IOException {
    startNode();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      writeDocuments(shard, "id", DOC_COUNT, "sofa");
      group.getStore(shard).commitStore(new byte[0]);
    }
    group.getStore(0).close();
    waitUntil(
        () -> {
          List<Shard> shards =
              group.acquireShards(group.listShardNumbers().subList(1, SHARD_COUNT));
          group.getSearcher().searchShards(SearchedGroup.parseJob(ALL_DOCUMENTS), shards, () -> {});
          SearchedGroup.releaseShards(shards);
          return getStats().shardCount() == SHARD_COUNT - 1;
        });

    group.openShard(0);

    waitUntil(() -> getStats().shardCount() == SHARD_COUNT);
    assertThat(countSharedHits("sofa")).isEqualTo(SHARD_COUNT * DOC_COUNT);
  }

  @Test
  void appliesOnlyTheEditsThatItsFilesLack() throws IOException {
    buildIndex();
    provider.close();
    Files.move(directory.resolve("shared"), directory.resolve("saved"));
    startNode();
    writeDocuments(1, "id", 3, "table");
    group.applyEdit(2, "id7", null);
    group.getStore(1).commitStore(new byte[0]);
    group.getStore(2).commitStore(new byte[0]);
    provider.close();
    Files.move(directory.resolve("saved"), directory.resolve("shared"));

    startNode();
    searchUntilServed();

    assertThat(countSharedHits("table")).isEqualTo(3);
    assertThat(countSharedHits("sofa")).isEqualTo(SHARD_COUNT * DOC_COUNT - 4);
    assertThat(getStats().importedDocCount()).as("top-level and nested").isEqualTo(2 * 3);
  }

  @Test
  void discardsTheDocumentsOfAReplacedCopyWithTheSameSequenceNumbers() throws IOException {
    buildIndex();
    provider.close();
    Files.move(directory.resolve("shared"), directory.resolve("saved"));
    IOUtils.rm(directory.resolve("0000000000000001-2"));
    startNode();
    writeDocuments(2, "id", DOC_COUNT, "table");
    group.getStore(2).commitStore(new byte[0]);
    provider.close();
    Files.move(directory.resolve("saved"), directory.resolve("shared"));

    startNode();
    searchUntilServed();

    assertThat(countSharedHits("table")).isEqualTo(DOC_COUNT);
    assertThat(countSharedHits("sofa")).isEqualTo((SHARD_COUNT - 1) * DOC_COUNT);
    assertThat(getStats().importedDocCount()).isEqualTo(2 * DOC_COUNT);
  }

  @Test
  void takesBackAReopenedCopyWithoutAnImport() throws IOException {
    buildIndex();
    long importedDocCount = getStats().importedDocCount();
    writeDocuments(1, "id", 5, "table");
    group.getStore(1).commitStore(new byte[0]);

    group.getStore(1).close();
    group.openShard(1);

    waitUntil(() -> getStats().shardCount() == SHARD_COUNT);
    assertThat(countSharedHits("table")).isEqualTo(5);
    assertThat(getStats().importedDocCount()).isEqualTo(importedDocCount);
  }

  @ParameterizedTest
  @EnumSource
  void importsTheDocumentsOfADamagedFileAgain(Damage damage) throws IOException {
    buildIndex();
    provider.close();
    List<Path> files = listSharedFiles();
    for (Path file : files) {
      Files.write(file, damage.applyTo(Files.readAllBytes(file)));
    }

    startNode();
    searchUntilServed();

    assertThat(countSharedHits("sofa")).isEqualTo(SHARD_COUNT * DOC_COUNT);
    assertThat(getStats().importedDocCount()).isEqualTo(2 * SHARD_COUNT * DOC_COUNT);
    assertThat(listSharedFiles()).doesNotContainAnyElementsOf(files);
  }

  @Test
  void deletesTheFilesOfAnIndexWhoseShardsDoNotOpen() throws IOException {
    buildIndex();
    provider.close();
    dormantTickCount = 20;

    openProvider();

    waitUntil(() -> listSharedFiles().isEmpty());
  }

  @Test
  void deletesItsFilesWithThoseOfItsShards() throws IOException {
    buildIndex();
    provider.close();
    openProvider();

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      provider.deleteStore(getShardId(shard));
    }

    waitUntil(() -> listSharedFiles().isEmpty());
  }

  /**
   * Each restart loses the uncommitted operations, whose sequence numbers other edits then take.
   * The directory gets any files that it has ever had, as merges and power losses can leave them.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsWhatTheShardsReturnWithAnyEarlierFiles(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    RandomSearches documents = new RandomSearches(random.split());
    RandomSearches searches = new RandomSearches(random.split());
    Map<Path, byte[]> contentsByFile = new HashMap<>();
    for (int round = 0; round < 8; round++) {
      startNode();
      for (int step = 0; step < 40; step++) {
        editShard(random.nextInt(SHARD_COUNT), documents, random);
        if (step % 10 == 5) {
          searchUntilServed();
          searchGroup(ALL_DOCUMENTS);
        }
        searchGroup(searches.generateBody());
      }
      assertThat(getStats().lastFailure()).isNull();
      assertThat(getStats().servedSearchCount()).isPositive();
      provider.close();
      for (Path file : listSharedFiles()) {
        contentsByFile.put(file, Files.readAllBytes(file));
      }
      for (Map.Entry<Path, byte[]> entry : contentsByFile.entrySet()) {
        switch (random.nextInt(5)) {
          case 0 -> Files.deleteIfExists(entry.getKey());
          case 1 -> Files.write(entry.getKey(), entry.getValue());
          default -> {}
        }
      }
    }
    startNode();
  }

  private void editShard(int shard, RandomSearches documents, SplittableRandom random)
      throws IOException {
    group.applyEdits(shard, random.nextInt(1, 30), 150, documents, random);
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> group.getStore(shard).commitStore(new byte[0]);
      case 4 -> {
        group.getStore(shard).close();
        group.openShard(shard);
      }
      case 5 -> {
        // The next shard to join can take the slot of the deleted one.
        group.getStore(shard).close();
        provider.deleteStore(getShardId(shard));
        group.openShard(shard);
      }
      default -> {}
    }
    group.getStore(shard).refreshReader();
  }
}
