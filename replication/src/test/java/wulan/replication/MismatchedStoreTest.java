package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;

/** A node starts with its current WAL, and with an older store or none. */
final class MismatchedStoreTest {
  private static final ShardId OTHER_SHARD = new ShardId(new IndexUuid(77), 0);

  private final ShardFixture fixture = new ShardFixture(1, 2);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);
  private byte[] oldStore;

  @BeforeEach
  void writeDocuments() throws IOException {
    fixture.createIndex(OTHER_SHARD, List.of(first));
    fixture.putDocument("a", "draft");
    fixture.flushCopy(first);
    oldStore = readStore();
    fixture.rollOverWal();
    fixture.flushCopy(first);
    fixture.rollOverWal();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCopyKeepsItsLogUntilItsStoreReturns(boolean missing) throws IOException {
    second.crashNode();
    fixture.putDocument("a", "sold");
    first.crashNode();
    byte[] currentStore = readStore();
    openStores().deleteFile(SHARD.toString());
    if (!missing) {
      writeStore(oldStore);
    }
    first.startNode();
    fixture.waitUntil(() -> fixture.findPrimary(OTHER_SHARD) == first);
    new RecoveryFixture(fixture).rollOverWal(OTHER_SHARD);
    assertThat(fixture.findPrimary()).isNull();

    first.crashNode();
    writeStore(currentStore);
    first.startNode();

    fixture.waitUntil(() -> fixture.isActive(first));
    assertThat(fixture.getDocument("a")).isEqualTo("sold");
  }

  @Test
  void createsNoStoreInPlaceOfAMissingOneUntilAnOperatorAcceptsTheLoss() throws IOException {
    second.crashNode();
    fixture.putDocument("a", "sold");
    first.crashNode();
    openStores().deleteFile(SHARD.toString());
    first.startNode();
    fixture.runForMillis(20_000);
    assertThat(fixture.findPrimary()).isNull();
    assertThat(openStores().listFiles()).doesNotContain(SHARD.toString());

    fixture.acceptDataLoss(first);

    fixture.putDocument("b", "new");
    assertThat(fixture.getDocument("b")).isEqualTo("new");
  }

  @Test
  void operatorCanAcceptTheOlderStore() throws IOException {
    second.crashNode();
    fixture.putDocument("a", "sold");
    first.crashNode();
    writeStore(oldStore);
    first.startNode();
    fixture.runForMillis(20_000);
    assertThat(fixture.getStats(first).lastSeqNo()).isZero();

    fixture.acceptDataLoss(first);

    assertThat(fixture.getDocument("a")).isEqualTo("draft");
    fixture.putDocument("b", "new");
    first.crashNode();
    first.startNode();
    assertThat(fixture.getDocument("b")).isEqualTo("new");
  }

  @Test
  void copyIsRebuiltOnceTheOtherInSyncCopyReturns() throws IOException {
    fixture.putDocument("a", "sold");
    first.crashNode();
    second.crashNode();
    writeStore(oldStore);
    first.startNode();
    fixture.runForMillis(20_000);
    assertThat(fixture.findPrimary()).isNull();

    second.startNode();

    fixture.waitUntil(() -> fixture.findPrimary() == second && fixture.getCopy(first) == null);
    fixture.addCopy(first, null);
    fixture.assertConverges(List.of(first, second));
    assertThat(first.searchDocument("a")).isEqualTo("sold");
  }

  @Test
  void unassignedStoreIsDeletedIfThePrimaryHasItsLog() throws IOException {
    fixture.putDocument("a", "sold");
    first.crashNode();
    first.forgetNode();
    fixture.addCopy(fixture.nodes.get(2), null);
    fixture.assertConverges(List.of(second, fixture.nodes.get(2)));
    writeStore(oldStore);

    first.startNode();

    fixture.runForMillis(10_000);
    assertThat(openStores().listFiles()).doesNotContain(SHARD.toString());
  }

  private byte[] readStore() throws IOException {
    try (DiskFile file = openStores().openFile(SHARD.toString())) {
      return file.readBytes(0, (int) file.getSize());
    }
  }

  private void writeStore(byte[] content) throws IOException {
    try (DiskFile file = openStores().openFile(SHARD.toString())) {
      file.truncateFile(0);
      file.writeBytes(0, ByteBuffer.wrap(content));
      file.syncFile();
    }
    openStores().syncDirectory();
  }

  private Disk openStores() throws IOException {
    return first.machine.getDisk().getRoot().openDirectory("stores");
  }
}
