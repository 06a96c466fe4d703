package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.replication.testing.MemoryStore;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;

final class StoreConversionsTest {
  private static final ShardId OTHER_SHARD = new ShardId(new IndexUuid(8), 0);

  private final ShardFixture fixture = new ShardFixture(1, 2);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);

  @BeforeEach
  void openStores() {
    fixture.putDocument("a", "1");
  }

  @Test
  void convertsOneCopyOfAShardAtATime() {
    assertConvertedInTurn(first.getStore(), second.getStore());
  }

  @Test
  void convertsOneStoreOfANodeAtATime() {
    fixture.createIndex(OTHER_SHARD, List.of(first));
    fixture.waitUntil(() -> first.stores.findStore(OTHER_SHARD) != null);

    assertConvertedInTurn(first.stores.findStore(SHARD), first.stores.findStore(OTHER_SHARD));
  }

  @Test
  void theLeaseOfACrashedNodeExpires() {
    second.getStore().setConversionNeeded(true);
    fixture.waitUntil(second.getStore()::isConverting);
    first.getStore().setConversionNeeded(true);

    second.crashNode();

    fixture.waitUntil(first.getStore()::isConverting);
  }

  private void assertConvertedInTurn(MemoryStore... stores) {
    List<MemoryStore> remaining = new ArrayList<>(List.of(stores));
    remaining.forEach(store -> store.setConversionNeeded(true));
    while (!remaining.isEmpty()) {
      fixture.runForMillis(20_000);
      List<MemoryStore> converting = remaining.stream().filter(MemoryStore::isConverting).toList();
      assertThat(converting).hasSize(1);
      converting.getFirst().setConversionNeeded(false);
      remaining.removeAll(converting);
    }
  }
}
