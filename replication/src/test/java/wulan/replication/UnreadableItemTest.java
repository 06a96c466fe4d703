package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.query.Query;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;

/** A corrupt value of the last copy fails only the item that reads it. */
final class UnreadableItemTest {
  @Test
  void otherItemsOfTheBatchSucceed() {
    ShardFixture fixture = new ShardFixture(1, 1);
    fixture.writeItems(
        createIndexItem("a", "1"), createIndexItem("b", "1"), createIndexItem("c", "1"));
    fixture.refreshShard();
    fixture.findPrimary().getStore().corruptValues();
    // A filter reads the whole source of a document that has another version than the item names.
    WriteRequest.Shard shard =
        new WriteRequest.Shard(
            ShardFixture.SHARD,
            1,
            1,
            false,
            -1,
            List.of(createDelete("a", 0), createDelete("b", 0), createDelete("c", 2)),
            new WriteFilter(new Query.Term("value", "1", false), 0));

    WriteResponse.Outcome outcome =
        fixture.awaitReply(
            fixture.startWrite(
                fixture.findPrimary(), fixture.createRequestId(), RefreshPolicy.NONE, shard));

    assertThat(WriteTestBase.describeResults(ShardFixture.getResults(outcome)))
        .containsExactly("DELETED 2", "500", "DELETED 2");
  }

  private static WriteItem createDelete(String id, long seqNo) {
    return new WriteItem(id, null, new WriteItem.Delete(), new WriteItem.IfSeqNo(seqNo, 1));
  }
}
