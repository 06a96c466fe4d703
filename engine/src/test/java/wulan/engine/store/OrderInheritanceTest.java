package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.index.format.StoredIndex;
import wulan.engine.store.file.StoreDirectory;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/**
 * The order of a store's segments, and their presence in the block cache, before its first search.
 */
class OrderInheritanceTest {
  @TempDir Path root;

  private LuceneStoreProvider provider;

  @BeforeEach
  void openProvider() throws IOException {
    provider = TestIndices.createProvider(root, StoreDirectory::new);
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void newCopyTakesTheOrderOfItsOwnIndex() throws IOException {
    IndexMetadata index = createIndex(1, "city", "category");
    recordSearches(openStore(index, 0), 64, "city");
    recordSearches(openStore(createIndex(2, "city", "category"), 0), 200, "category");

    assertThat(loadDocuments(openStore(index, 1), index)).containsExactly("city");
  }

  @Test
  void newIndexTakesTheOrderOfTheMostSearchedIndexWithItsFields() throws IOException {
    recordSearches(openStore(createIndex(1, "city", "category"), 0), 64, "city");
    recordSearches(openStore(createIndex(2, "city", "category"), 0), 100, "category");
    recordSearches(openStore(createIndex(3, "level"), 0), 200, "level");
    IndexMetadata destination = createIndex(4, "city", "category");
    IndexMetadata unrelated = createIndex(5, "color");

    assertThat(loadDocuments(openStore(destination, 0), destination)).containsExactly("category");
    assertThat(openStore(unrelated, 0).getFilterStatistics().getShares()).isEmpty();
  }

  @Test
  void restartedCopyKeepsTheOrderOfItsSegments() throws IOException {
    IndexMetadata index = createIndex(1, "city", "category");
    LuceneShardStore store = openStore(index, 0);
    recordSearches(store, 64, "city");
    assertThat(loadDocuments(store, index)).containsExactly("city");

    closeProvider();
    openProvider();

    assertThat(openStore(index, 0).getFilterStatistics().getShares()).containsOnlyKeys("city");
  }

  @Test
  void restartLoadsOnlyTheCopiesThatWereSearched() throws IOException {
    IndexMetadata searched = createIndex(1, "city", "category");
    IndexMetadata archive = createIndex(2, "city", "category");
    assertThat(loadDocuments(openStore(archive, 0), archive)).isEmpty();
    LuceneShardStore store = openStore(searched, 0);
    recordSearches(store, 64, "city");
    assertThat(loadDocuments(store, searched)).containsExactly("city");
    closeProvider();
    openProvider();

    LuceneShardStore searchedStore = openStore(searched, 0);
    LuceneShardStore archiveStore = openStore(archive, 0);

    assertThat(measureUnloadedBytes(searchedStore)).isZero();
    assertThat(measureUnloadedBytes(archiveStore)).isPositive();
  }

  private long measureUnloadedBytes(LuceneShardStore store) throws IOException {
    long startBytes = provider.getBlockCache().getLoadedBytes();
    store.getFilterStatistics().adoptShares(Map.of("city", 1f));
    store.getSearchAccess().preloadSearchedSegments();
    return provider.getBlockCache().getLoadedBytes() - startBytes;
  }

  private LuceneShardStore openStore(IndexMetadata index, int number) throws IOException {
    return (LuceneShardStore) provider.openStore(new ShardId(index.uuid(), number), index);
  }

  private static void recordSearches(LuceneShardStore store, int count, String field) {
    for (int i = 0; i < count; i++) {
      store.getFilterStatistics().recordSearch(Set.of(field));
    }
  }

  /** Commits one segment, and returns the fields that it is sorted by. */
  private static List<String> loadDocuments(LuceneShardStore store, IndexMetadata index)
      throws IOException {
    store.applyOperations(
        index,
        IntStream.range(0, 2000)
            .mapToObj(
                id ->
                    TestIndices.createOperation(
                        index,
                        id,
                        "id" + id,
                        "{\"city\":\"c%d\",\"category\":\"k%d\"}".formatted(id % 4, id % 5)))
            .toList());
    store.commitStore(new byte[0]);
    store.refreshReader();
    try (StoreSnapshot snapshot = (StoreSnapshot) store.getSearchAccess().acquireSnapshot()) {
      return ((StoredIndex) snapshot.getViews().getFirst().getIndex()).getSortFields();
    }
  }

  private static IndexMetadata createIndex(long uuid, String... fields) {
    IndexMetadata template =
        TestIndices.createIndex(
            "{\""
                + String.join("\":{\"type\":\"keyword\"},\"", fields)
                + "\":{\"type\":\"keyword\"}}");
    return new IndexMetadata(
        new IndexUuid(uuid),
        "index-" + uuid,
        2,
        1,
        template.settings(),
        template.mapping(),
        new TreeMap<>());
  }
}
