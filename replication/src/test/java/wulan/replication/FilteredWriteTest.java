package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.query.Query;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteFilter;
import wulan.replication.protocol.WriteRequest;

/** The primary evaluates the filter of a write by query, whatever a search has returned. */
final class FilteredWriteTest extends WriteTestBase {
  private final long requestId = fixture.createRequestId();

  @Test
  void deletesOnlyCurrentMatchesAndOnlyOnce() {
    writeItems(
        createIndexItem("expired", "expired"),
        createIndexItem("never-matched", "active"),
        createIndexItem("renewed", "expired"),
        createUpdate("renewed", "active"));
    List<String> expected = List.of("DELETED 2", "NOOP 1", "NOOP 2", "NOOP 0");
    assertThat(deleteExpired(primary, 1)).isEqualTo(expected);
    fixture.putDocument("expired", "expired");
    primary.crashNode();

    assertThat(deleteExpired(replica, 2)).isEqualTo(expected);

    assertThat(fixture.getDocument("expired")).isEqualTo("expired");
    assertThat(fixture.getDocument("never-matched")).isEqualTo("active");
    assertThat(fixture.getDocument("renewed")).isEqualTo("active");
  }

  private List<String> deleteExpired(DataNode node, int attempt) {
    WriteRequest.Shard shard =
        new WriteRequest.Shard(
            ShardFixture.SHARD,
            fixture.getRouting().primaryTerm(),
            attempt,
            attempt > 1,
            -1,
            List.of("expired", "never-matched", "renewed", "missing").stream()
                .map(WriteTestBase::createDelete)
                .toList(),
            new WriteFilter(new Query.Term("value", "expired", false), 0));
    return awaitResults(fixture.startWrite(node, requestId, RefreshPolicy.NONE, shard));
  }
}
