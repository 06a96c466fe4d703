package wulan.replication;

import static wulan.replication.ShardFixture.getResults;
import static wulan.replication.ShardFixture.toSource;

import java.util.List;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Failure;

/** A shard with two copies, and the steps that the tests of the write path share. */
abstract class WriteTestBase {
  final ShardFixture fixture = new ShardFixture(1, 2);
  final DataNode primary = fixture.nodes.get(0);
  final DataNode replica = fixture.nodes.get(1);

  /** Sends one request to the primary, and describes its results. */
  List<String> writeItems(WriteItem... items) {
    return describeResults(fixture.writeItems(items));
  }

  Reply<WriteResponse.Outcome> startAttempt(
      DataNode node, long requestId, int attempt, WriteItem... items) {
    return fixture.startWrite(
        node, requestId, RefreshPolicy.NONE, fixture.createAttempt(node, attempt, items));
  }

  List<String> awaitResults(Reply<WriteResponse.Outcome> reply) {
    return describeResults(getResults(fixture.awaitReply(reply)));
  }

  static WriteItem createUpdate(String id, String value) {
    return ShardFixture.createItem(id, new WriteItem.Update(toSource(value), null, true, false));
  }

  static WriteItem createDelete(String id) {
    return ShardFixture.createItem(id, new WriteItem.Delete());
  }

  static WriteItem withVersion(WriteItem item, long externalVersion) {
    return new WriteItem(
        item.id(), null, item.action(), new WriteItem.ExternalVersion(externalVersion, false));
  }

  /** Describes a success by its kind and version, and a failure by its status. */
  static List<String> describeResults(List<WriteResult> results) {
    return results.stream()
        .map(
            result ->
                switch (result) {
                  case WriteResult.Success success -> success.kind() + " " + success.version();
                  case WriteResult.Failed(Failure failure) -> Integer.toString(failure.status());
                })
        .toList();
  }
}
