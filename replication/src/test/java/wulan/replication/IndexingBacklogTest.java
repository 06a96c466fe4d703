package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.toBytes;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;

/** The operations that a primary has acknowledged and not indexed are bounded by their cost. */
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
  void acknowledgesOrdinaryItemsBeforeTheyAreIndexed() {
    assertThat(countAppliedAtAcknowledgement("ordinary")).isZero();
  }
}
