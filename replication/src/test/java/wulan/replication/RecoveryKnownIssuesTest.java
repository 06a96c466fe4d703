package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica is reallocated while its node is offline and the primary has a lost document. */
final class RecoveryKnownIssuesTest {
  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode primary = fixture.nodes.get(0);
  private final DataNode staleReplica = fixture.nodes.get(1);
  private final DataNode newReplica = fixture.nodes.get(2);

  @BeforeEach
  void reallocateReplica() {
    fixture.putDocument("lost", "1");
    fixture.flushCopy(staleReplica);
    staleReplica.crashNode();
    recovery.rollOverWal(SHARD);
    primary.getStore().markDocumentLost("lost");
    staleReplica.forgetNode();
    fixture.addCopy(newReplica, null);
    fixture.assertConverges(List.of(primary, newReplica));
  }

  @Test
  @ExpectedToFail(
      value = "Unassigned files are deleted although they have a lost document intact.",
      withExceptions = AssertionError.class)
  void keepsUnassignedFilesWhileADocumentIsLost() {
    staleReplica.startNode();
    fixture.runForMillis(60_000);

    assertThat(recovery.listFiles(staleReplica)).isNotEmpty();
  }
}
