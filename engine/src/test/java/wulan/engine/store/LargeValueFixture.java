package wulan.engine.store;

import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.codec.FormatVersions;

/** A store whose documents have large values. */
abstract class LargeValueFixture {
  static final int ID_COUNT = 100;
  static final String VALUES = "values";

  @TempDir Path root;

  final ListingHistory history = new ListingHistory(1, ID_COUNT);
  LuceneStoreProvider provider;
  FaultyDirectory directory;
  BiPredicate<String, Long> isUnreadable = (_, _) -> false;
  ShardStore store;
  volatile int formatVersion = FormatVersions.getLatest();

  @BeforeEach
  void loadListings() throws IOException {
    provider =
        TestIndices.createProvider(
            root,
            path -> {
              directory = new FaultyDirectory(path);
              directory.isUnreadable = isUnreadable;
              return directory;
            },
            () -> formatVersion);
    store = provider.openStore(SHARD_ID, INDEX);
    editListings("price");
    store.commitStore(new byte[0]);
    reopenStore();
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  void editListings(String... keys) throws IOException {
    store.applyOperations(
        INDEX,
        IntStream.range(0, ID_COUNT)
            .mapToObj(number -> history.addOperation("id" + number, keys))
            .toList());
    store.refreshReader();
  }

  void verifyStore() throws IOException {
    history.verifyDocuments(store, history.getLastSeqNo());
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      history.verifySnapshot(snapshot);
    }
  }

  void reopenStore() throws IOException {
    store.close();
    store = provider.openStore(SHARD_ID, INDEX);
  }

  List<Path> listFiles(String prefix) throws IOException {
    return directory.listFiles().stream()
        .filter(name -> name.startsWith(prefix))
        .map(directory.getPath()::resolve)
        .toList();
  }
}
