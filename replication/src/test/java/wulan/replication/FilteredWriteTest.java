package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;

/** The primary evaluates the filter of a write by query on the current version. */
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

  @Test
  void versionThatTheSearchSawIsNoCondition() {
    writeItems(
        createIndexItem("unchanged", "expired"),
        createIndexItem("edited", "expired"),
        createIndexItem("renewed", "expired"),
        createIndexItem("edited", "expired"),
        createIndexItem("renewed", "active"));
    List<String> ids = List.of("unchanged", "edited", "renewed");
    List<WriteItem> items =
        ids.stream()
            .map(
                id ->
                    new WriteItem(
                        id,
                        null,
                        new WriteItem.Delete(),
                        new WriteItem.IfSeqNo(ids.indexOf(id), 1)))
            .toList();

    assertThat(sendFiltered(primary, 1, items)).containsExactly("DELETED 2", "DELETED 3", "NOOP 2");
  }

  @Test
  void scanEvaluatesItsFilterWithAMappingThatChangesWhileItWaits() {
    writeItems(createIndexItem("renewed", "expired"), createIndexItem("renewed", "active"));
    fixture.flushCopy(primary);
    primary.machine.setPoolStalled(NodeRuntime.Pool.WRITE, true);
    ScanRequest.Documents selection =
        new ScanRequest.Documents(
            List.of(new ScanRequest.Match("renewed", null, 0, 1)),
            new WriteFilter(new Query.Exists("renewed"), 0),
            SourceFilter.ALL);
    ShardFixture.Reply<ScanResponse> scan =
        fixture.callNode(
            primary,
            new ScanRequest(0, Nanos.ofSeconds(5), ShardFixture.SHARD, selection, 1),
            response -> response);
    fixture.runForMillis(100);
    assertThat(scan.done).isFalse();
    IndexMetadata index = fixture.master.getState().getIndex(ShardFixture.SHARD.index()).metadata();
    Mapping mapping =
        index
            .mapping()
            .mergePatch(Json.parseJson("{\"properties\":{\"renewed\":{\"type\":\"boolean\"}}}"));
    fixture.master.commitBatch(
        builder -> builder.applyChange(new StateChange.PutIndex(index.withMapping(mapping))));
    fixture.runForMillis(100);

    primary.machine.setPoolStalled(NodeRuntime.Pool.WRITE, false);

    assertThat(fixture.awaitReply(scan).operations()).hasSize(1);
  }

  private List<String> deleteExpired(DataNode node, int attempt) {
    return sendFiltered(
        node,
        attempt,
        List.of("expired", "never-matched", "renewed", "missing").stream()
            .map(WriteTestBase::createDelete)
            .toList());
  }

  private List<String> sendFiltered(DataNode node, int attempt, List<WriteItem> items) {
    WriteRequest.Shard shard =
        new WriteRequest.Shard(
            ShardFixture.SHARD,
            fixture.getRouting().primaryTerm(),
            attempt,
            attempt > 1,
            -1,
            items,
            new WriteFilter(new Query.Term("value", "expired", false), 0));
    return awaitResults(fixture.startWrite(node, requestId, RefreshPolicy.NONE, shard));
  }
}
