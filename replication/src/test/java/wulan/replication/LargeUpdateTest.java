package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.toBytes;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.IndexUuid;
import wulan.runtime.Limit;
import wulan.runtime.ShardId;
import wulan.runtime.memory.MemoryBudget;
import wulan.state.index.IndexBlock;

/** A node that serves nothing else executes a request that exceeds its memory bounds. */
final class LargeUpdateTest extends WriteTestBase {
  private static final int DOCUMENT_COUNT = 60;

  private final WriteItem[] updates =
      IntStream.range(0, DOCUMENT_COUNT)
          .mapToObj(i -> createUpdate("id-" + i, "sold"))
          .toArray(WriteItem[]::new);

  @Test
  void executesAllUpdatesAndOtherRequestsBetweenThem() {
    indexLargeDocuments();

    Reply<WriteResponse.Outcome> bulk = fixture.startWrite(primary, updates);
    fixture.waitUntil(() -> countOperations() > DOCUMENT_COUNT);
    long otherSeqNo = fixture.putDocument("other", "1").seqNo();

    assertThat(awaitResults(bulk)).hasSize(DOCUMENT_COUNT).containsOnly("UPDATED 2");
    assertThat(otherSeqNo).isLessThan(2 * DOCUMENT_COUNT);
    fixture.assertConverges(List.of(primary, replica));
  }

  @Test
  void waitsForUpdateMemoryThatOtherShardsHold() {
    indexLargeDocuments();
    Reply<WriteResponse.Outcome> bulk;
    try (MemoryBudget.Reservation others =
        primary.runtime.getMemory().updates.createReservation()) {
      others.adjustBytes(2 * Limit.UPDATE_MEMORY.getValue());
      bulk = fixture.startWrite(primary, updates);
      fixture.runForMillis(1000);
      assertThat(writeItems(createIndexItem("other", "1"))).containsExactly("CREATED 1");
      assertThat(bulk.done).isFalse();
    }

    assertThat(awaitResults(bulk)).containsOnly("UPDATED 2");
  }

  @Test
  void rejectsTheUpdatesThatGetNoMemoryWithinTheTimeout() {
    indexLargeDocuments();
    try (MemoryBudget.Reservation others =
        primary.runtime.getMemory().updates.createReservation()) {
      others.adjustBytes(2 * Limit.UPDATE_MEMORY.getValue());
      Reply<WriteResponse.Outcome> bulk = fixture.startWrite(primary, updates);
      fixture.runForMillis(120_000);

      assertThat(((WriteResponse.NotExecuted) bulk.value).failure().status()).isEqualTo(429);
    }
  }

  @Test
  void retryAfterFailoverExecutesOnlyTheRemainingUpdates() {
    indexLargeDocuments();
    long requestId = fixture.createRequestId();
    startAttempt(primary, requestId, 1, updates);
    fixture.waitUntil(() -> replica.service.getDurableSeqNo(ShardFixture.SHARD) >= DOCUMENT_COUNT);
    assertThat(countOperations()).isLessThan(2 * DOCUMENT_COUNT);
    primary.crashNode();

    assertThat(awaitResults(startAttempt(replica, requestId, 2, updates)))
        .containsOnly("UPDATED 2");
  }

  @Test
  void blockRefusesOnlyTheRemainingUpdates() {
    indexLargeDocuments();
    Reply<WriteResponse.Outcome> bulk = fixture.startWrite(primary, updates);
    fixture.waitUntil(() -> countOperations() > DOCUMENT_COUNT);
    fixture.putIndexSetting(IndexBlock.WRITE.getKey(), true);

    List<String> results = awaitResults(bulk);

    int writtenCount = (int) countOperations() - DOCUMENT_COUNT;
    assertThat(results.subList(0, writtenCount)).containsOnly("UPDATED 2");
    assertThat(results.subList(writtenCount, DOCUMENT_COUNT)).containsOnly("403");
  }

  @Test
  void timeoutRejectsOnlyTheRemainingUpdates() {
    indexLargeDocuments();
    Reply<WriteResponse.Outcome> bulk = fixture.startWrite(primary, updates);
    fixture.waitUntil(() -> countOperations() > DOCUMENT_COUNT);
    List<String> results;
    try (MemoryBudget.Reservation others =
        primary.runtime.getMemory().updates.createReservation()) {
      others.adjustBytes(2 * Limit.UPDATE_MEMORY.getValue());
      results = awaitResults(bulk);
    }

    int writtenCount = (int) countOperations() - DOCUMENT_COUNT;
    assertThat(results.subList(0, writtenCount)).containsOnly("UPDATED 2");
    assertThat(results.subList(writtenCount, DOCUMENT_COUNT)).containsOnly("429");
  }

  @Test
  void shardsOfOneRequestDoNotRejectEachOther() {
    ShardId otherShard = new ShardId(new IndexUuid(8), 0);
    fixture.createIndex(otherShard, List.of(primary));
    List<ShardId> shardIds = List.of(ShardFixture.SHARD, otherShard);
    fixture.waitUntil(() -> fixture.findPrimary(otherShard) != null);
    // Afterwards both primaries are active, so they admit their items at the same time.
    fixture.awaitReply(fixture.startWriteToShards(primary, shardIds, createIndexItem("a", "1")));
    WriteItem item =
        createIndexItem("a", "x".repeat((int) DataNode.OPTIONS.maxInFlightBytes() * 2 / 3));

    WriteResponse response =
        fixture.awaitReply(fixture.startWriteToShards(primary, shardIds, item));

    assertThat(response.shards()).hasSize(2).allMatch(WriteResponse.Completed.class::isInstance);
  }

  private void indexLargeDocuments() {
    byte[] source = toBytes("{'value':'active','text':'" + "x".repeat(100_000) + "'}");
    for (WriteItem update : updates) {
      writeItems(createItem(update.id(), new WriteItem.Index(source)));
    }
  }

  private long countOperations() {
    return primary.service.getDurableSeqNo(ShardFixture.SHARD) + 1;
  }
}
