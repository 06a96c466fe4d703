package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.toBytes;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.state.index.PutMappingRequest;

/** The fields that the items of one request add to the mapping. */
final class DynamicMappingTest {
  private final ShardFixture fixture = new ShardFixture(1, 2);

  private static WriteItem createIndexItem(String id, String source) {
    return createItem(id, new WriteItem.Index(toBytes(source)));
  }

  private List<Boolean> writeItems(WriteItem... items) {
    return fixture.writeItems(items).stream().map(WriteResult.Success.class::isInstance).toList();
  }

  @Test
  void rejectedItemDefinesNoField() {
    assertThat(
            writeItems(
                createIndexItem("a", "{'year':2019}"),
                createIndexItem("b", "{'size':42,'year':'lama'}"),
                createIndexItem("c", "{'size':'XL'}")))
        .containsExactly(true, false, true);
    assertThat(fixture.master.executedRequests).hasSize(1);
  }

  @Test
  void updateOfARejectedDocumentDefinesNoField() {
    assertThat(
            writeItems(
                createIndexItem("a", "{'year':2019}"),
                createIndexItem("b", "{'year':'lama'}"),
                createItem(
                    "b",
                    new WriteItem.Update(toBytes("{'size':42,'year':2020}"), null, true, false)),
                createIndexItem("c", "{'size':'XL'}")))
        .containsExactly(true, false, false, true);
  }

  @Test
  void newFieldsAreSubmittedAsADynamicPatch() {
    writeItems(createIndexItem("a", "{'year':2019}"));
    assertThat(fixture.master.executedRequests)
        .singleElement()
        .isInstanceOfSatisfying(PutMappingRequest.class, put -> assertThat(put.dynamic()).isTrue());
  }

  @Test
  void withoutAMasterOnlyItemsWithANewFieldAndLaterOnesOfTheirDocumentsFail() {
    fixture.nodes.getFirst().link.sendsRequests = false;

    assertThat(
            WriteTestBase.describeResults(
                fixture.writeItems(
                    createIndexItem("a", "{'value':'1'}"),
                    createIndexItem("b", "{'size':42}"),
                    createIndexItem("c", "{'value':'1'}"),
                    createIndexItem("d", "{'size':43}"),
                    createItem("b", new WriteItem.Delete()))))
        .containsExactly("CREATED 1", "503", "CREATED 1", "503", "503");
  }

  @Test
  void withoutAMasterTheOtherItemsHaveTheTimeForManyBatches() {
    fixture.nodes.getFirst().link.sendsRequests = false;
    fixture.nodes.getFirst().link.receivesHeartbeatReplies = false;
    WriteItem[] items = new WriteItem[1001];
    Arrays.setAll(items, i -> createIndexItem("id" + i, "{'value':'" + "x".repeat(150) + "'}"));
    items[0] = createIndexItem("first", "{'size':42}");

    assertThat(writeItems(items)).filteredOn(success -> !success).hasSize(1);
  }
}
