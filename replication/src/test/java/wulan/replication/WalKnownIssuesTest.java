package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.replication.log.ShardLog;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;

class WalKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "The WAL rewrite of a failed store holds all its uncommitted entries in one record.",
      withExceptions = AssertionError.class)
  void logOfAFailedStoreIsRewrittenInBatches() throws IOException {
    ShardFixture fixture = new ShardFixture(1, 1);
    RecoveryFixture recovery = new RecoveryFixture(fixture);
    DataNode node = fixture.nodes.getFirst();
    ShardId otherShard = new ShardId(new IndexUuid(8), 0);
    fixture.createIndex(otherShard, List.of(node));
    fixture.putDocument("a", "1");
    node.getStore().startFailingCommits();
    for (int count = 0; count < 100; count++) {
      fixture.putDocument("a", "x".repeat(40_000));
    }
    node.stores.failOpening(ShardFixture.SHARD);
    node.getStore()
        .setFault(new ShardStore.Fault("Too many open files", ShardStore.Fault.Kind.TRANSIENT));
    recovery.rollOverWal(otherShard);

    assertThat(WalRetentionTest.measureLargestSegment(node)).isLessThan(2L * ShardLog.BATCH_BYTES);
  }
}
