package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.toBytes;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.runtime.NodeRuntime;

/**
 * The operations that are acknowledged and that a copy has not indexed are bounded by their cost.
 */
final class IndexingBacklogTest {
  private static final int ITEM_COUNT = 5;

  private static int countAppliedAtAcknowledgement(String idPrefix) {
    ShardFixture fixture = new ShardFixture(1, 2);
    WriteItem[] items =
        IntStream.range(0, ITEM_COUNT)
            .mapToObj(i -> createItem(idPrefix + i, new WriteItem.Index(toBytes("{}"))))
            .toArray(WriteItem[]::new);

    assertThat(fixture.writeItems(items))
        .hasSize(ITEM_COUNT)
        .allMatch(WriteResult.Success.class::isInstance);
    return fixture.nodes.getFirst().getStore().getAppliedDocuments().size();
  }

  @Test
  void executesCostlyItemsAtThePaceOfIndexing() {
    assertThat(countAppliedAtAcknowledgement("costly")).isGreaterThanOrEqualTo(ITEM_COUNT - 1);
  }

  @Test
  void costlyWritesWaitForAReplicaThatIndexesSlowly() {
    ShardFixture fixture = new ShardFixture(1, 2);
    ShardFixture.Reply<?> reply = writeWithStalledReplica(fixture, "costly");
    assertThat(reply.done).as("acknowledged while the replica has indexed nothing").isFalse();

    setIndexingStalled(fixture, false);
    fixture.runForMillis(5000);

    assertThat(reply.done).isTrue();
    assertThat(fixture.nodes.get(1).getStore().getAppliedDocuments()).hasSize(20);
  }

  @Test
  void ordinaryWritesDoNotWaitForAReplicaThatIndexesSlowly() {
    assertThat(writeWithStalledReplica(new ShardFixture(1, 2), "ordinary").done).isTrue();
  }

  @Test
  void costlyWritesResumeWithoutAReplicaThatNeverIndexes() {
    ShardFixture fixture = new ShardFixture(1, 2);
    writeWithStalledReplica(fixture, "costly");
    fixture.runForMillis(40_000);

    assertThat(fixture.writeItems(createIndexItem("costly-last", "1")))
        .singleElement()
        .isInstanceOf(WriteResult.Success.class);
  }

  private static ShardFixture.Reply<?> writeWithStalledReplica(
      ShardFixture fixture, String idPrefix) {
    setIndexingStalled(fixture, true);
    ShardFixture.Reply<?> reply =
        fixture.startWrite(
            fixture.nodes.getFirst(),
            IntStream.range(0, 20)
                .mapToObj(i -> createIndexItem(idPrefix + i, "1"))
                .toArray(WriteItem[]::new));
    fixture.runForMillis(5000);
    return reply;
  }

  private static void setIndexingStalled(ShardFixture fixture, boolean stalled) {
    for (NodeRuntime.Pool pool :
        List.of(NodeRuntime.Pool.WRITE, NodeRuntime.Pool.REFRESH, NodeRuntime.Pool.IMPORT)) {
      fixture.nodes.get(1).machine.setPoolStalled(pool, stalled);
    }
  }

  @Test
  void acknowledgesOrdinaryItemsBeforeTheyAreIndexed() {
    assertThat(countAppliedAtAcknowledgement("ordinary")).isZero();
  }
}
