package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedLimits;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;

/** A copy that opens repeats recent searches only if they would load blocks. */
class CopyWarmUpTest {
  private static final ShardId SHARD_ID = new ShardId(new IndexUuid(1), 0);

  private final IndexSchemas schemas = new IndexSchemas();
  private final List<ShardId> warmedShards = new ArrayList<>();

  @TempDir Path directory;

  private LuceneStoreProvider openProvider() throws IOException {
    LuceneStoreProvider provider =
        TestIndices.createProvider(
            directory, schemas, SharedLimits.createDefault(1 << 30, 64 << 20), StoreDirectory::new);
    provider.setOpenListener((shardId, _) -> warmedShards.add(shardId));
    return provider;
  }

  /** A store whose segments are ordered for searches is loaded whole when it opens. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void warmsOnlyACopyWhoseIndexIsNotCached(boolean isOrdered) throws IOException {
    createStore(isOrdered);

    try (LuceneStoreProvider provider = openProvider()) {
      SearchedGroup _ = new SearchedGroup(provider, schemas, 1);
    }

    assertThat(warmedShards).hasSize(isOrdered ? 0 : 1);
  }

  @Test
  void opensACopyAgainAfterAnErrorInItsWarmUp() throws IOException {
    createStore(false);

    try (LuceneStoreProvider provider = openProvider()) {
      provider.setOpenListener(
          (_, _) -> {
            throw new StackOverflowError();
          });
      assertThatThrownBy(() -> new SearchedGroup(provider, schemas, 1))
          .isInstanceOf(StackOverflowError.class);

      provider.setOpenListener((_, _) -> {});
      assertThat(new SearchedGroup(provider, schemas, 1).getStore(0)).isNotNull();
    }
  }

  private void createStore(boolean isOrdered) throws IOException {
    try (LuceneStoreProvider provider = openProvider()) {
      SearchedGroup group = new SearchedGroup(provider, schemas, 1);
      assertThat(warmedShards).as("for an empty store").isEmpty();
      if (isOrdered) {
        provider.findFilterStatistics(SHARD_ID).adoptShares(Map.of("kind", 1f));
      }
      for (int id = 0; id < 20_000; id++) {
        group.applyEdit(0, "id" + id, "{\"kind\":\"k%d\",\"title\":\"w%d\"}".formatted(id % 3, id));
      }
      group.getStore(0).commitStore(new byte[0]);
    }
  }
}
