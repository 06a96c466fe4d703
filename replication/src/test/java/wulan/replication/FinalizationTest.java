package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.api.write.WriteResult;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.WriteResponse;
import wulan.state.StateChange;
import wulan.state.witness.WalWitnesses;

/** The master assigns the first witnesses one state version after the finalization. */
class FinalizationTest {
  @Test
  void soleCopyAcknowledgesNoWriteUntilItHasWitnesses() {
    ShardFixture fixture = new ShardFixture(1, 1);
    fixture.putDocument("a", "1");
    for (DataNode node : fixture.nodes) {
      node.runtime.getFormat().raiseVersion(0, WalWitnesses.MIN_FORMAT_VERSION);
    }
    fixture.master.assignsWitnesses = false;
    fixture.master.commitBatch(
        builder ->
            builder.applyChange(new StateChange.SetFormatVersion(WalWitnesses.MIN_FORMAT_VERSION)));
    fixture.runForMillis(100);

    Reply<WriteResponse.Outcome> write =
        fixture.startWrite(fixture.findPrimary(), ShardFixture.createIndexItem("a", "2"));
    fixture.runForMillis(1000);

    assertThat(write.value).isNull();
    fixture.master.assignsWitnesses = true;
    fixture.waitUntil(() -> write.value != null);
    assertThat(ShardFixture.getResults(write.value))
        .singleElement()
        .isInstanceOf(WriteResult.Success.class);
  }
}
