package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.toBytes;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.WriteItem;
import wulan.replication.protocol.GetResponse;

/** Writes that are logged without their unchanged large values. */
final class PatchTest extends WriteTestBase {
  private static final String TEXT = "x".repeat(20_000);

  @BeforeEach
  void indexListing() {
    fixture.nodes.forEach(node -> node.stores.separateValues());
    writeItems(createListing("0", TEXT));
    fixture.assertConverges(List.of(primary, replica));
  }

  /** The partition keeps the operations in the backlog, which counts their bytes. */
  @Test
  void updatesAndResentListingsDoNotLogTheUnchangedValue() {
    fixture.partitionNodes(primary, replica);
    fixture.startWrite(
        primary, createUpdate("a", "1"), createListing("2", TEXT), createUpdate("a", "3"));
    fixture.waitUntil(() -> primary.service.getDurableSeqNo(SHARD) == 3);
    fixture.waitUntil(() -> primary.service.getStats().backlogBytes() > 0);

    assertThat(primary.service.getStats().backlogBytes()).isLessThan(2000);
  }

  @Test
  void aResentListingIsLoggedWholeIfAStoredValueIsCorrupt() {
    primary.getStore().corruptValues();
    fixture.partitionNodes(primary, replica);

    fixture.startWrite(primary, createListing("1", TEXT));

    fixture.waitUntil(() -> primary.service.getStats().backlogBytes() > 0);
    assertThat(primary.service.getStats().backlogBytes()).isGreaterThan(TEXT.length());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteIsLoggedWholeWhileAReplicaHasALostDocument(boolean isUpdate) {
    fixture.finalizeUpgrade();
    replica.getStore().markDocumentLost("a");
    fixture.runForMillis(200);
    fixture.putDocument("other", "1");
    fixture.runForMillis(200);
    fixture.partitionNodes(primary, replica);

    fixture.startWrite(primary, isUpdate ? createUpdate("a", "1") : createListing("1", TEXT));

    fixture.waitUntil(() -> primary.service.getStats().backlogBytes() > 0);
    assertThat(primary.service.getStats().backlogBytes()).isGreaterThan(TEXT.length());
  }

  @Test
  void aValueThatIsReplacedAndRestoredWithinOneRequestIsLoggedAgain() {
    String other = "y".repeat(20_000);

    writeItems(
        createUpdate("a", "1"),
        createListing("2", other),
        createUpdate("a", "3"),
        createListing("4", TEXT),
        createUpdate("a", "5"));

    assertStoredOnBothCopies("5", TEXT);
  }

  @Test
  void aGetOfAnUnappliedPatchReturnsTheWholeSource() {
    fixture.partitionNodes(primary, replica);
    fixture.startWrite(primary, createUpdate("a", "1"), createUpdate("a", "2"));
    fixture.waitUntil(() -> primary.service.getDurableSeqNo(SHARD) == 2);
    assertThat(primary.stores.findStore(SHARD).getAppliedDocuments().get("a").seqNo()).isZero();

    GetResponse.Outcome outcome = fixture.awaitReply(fixture.startGet(primary, "a"));

    assertThat(((GetResponse.Completed) outcome).documents().getFirst().source())
        .isEqualTo(toSource("2", TEXT));
  }

  @Test
  void aRestartedCopyAndANewPrimaryReplayPatches() {
    writeItems(createUpdate("a", "1"));
    replica.crashNode();
    writeItems(createUpdate("a", "2"));
    replica.startNode();
    fixture.waitUntil(() -> fixture.isActive(replica));
    writeItems(createUpdate("a", "3"));
    primary.crashNode();
    writeItems(createUpdate("a", "4"));
    primary.startNode();

    assertStoredOnBothCopies("4", TEXT);
  }

  private void assertStoredOnBothCopies(String value, String text) {
    fixture.assertConverges(List.of(primary, replica));
    for (DataNode node : List.of(primary, replica)) {
      assertThat(node.stores.findStore(SHARD).getAppliedDocuments().get("a").source())
          .isEqualTo(toSource(value, text));
    }
  }

  private static WriteItem createListing(String value, String text) {
    return createItem("a", new WriteItem.Index(toSource(value, text)));
  }

  private static byte[] toSource(String value, String text) {
    return toBytes("{'value':'" + value + "','text':'" + text + "'}");
  }
}
