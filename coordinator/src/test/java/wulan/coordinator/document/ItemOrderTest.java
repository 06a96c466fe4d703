package wulan.coordinator.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.runtime.Failure;

class ItemOrderTest {
  private static final WriteResult SUCCESS =
      new WriteResult.Success(WriteResult.Kind.DELETED, 1, 0, 1, 1, 1, null);

  @Test
  void itemsWithOneNameAndRoutingForEachIdTakeOneRound() {
    ItemOrder order =
        new ItemOrder(
            List.of(
                createWrite("a", "1", null),
                createWrite("b", "2", "seller"),
                createWrite("a", "1", null),
                createWrite("a", null, null),
                createWrite("b", null, null)));

    assertThat(order.takeRound()).containsExactly(0, 1, 2, 3, 4);
  }

  @ParameterizedTest
  @CsvSource({"b,", "a,seller"})
  void anotherNameOrRoutingWaitsForTheEarlierItemOfItsId(String name, @Nullable String routing) {
    ItemOrder order =
        new ItemOrder(
            List.of(
                createWrite("a", "1", null),
                createWrite(name, "1", routing),
                createWrite(name, "2", routing),
                createWrite("a", "1", null)));

    assertThat(completeRound(order, SUCCESS)).containsExactly(0, 2);
    assertThat(completeRound(order, createFailure(409))).containsExactly(1);
    assertThat(completeRound(order, SUCCESS)).containsExactly(3);
    assertThat(order.takeRound()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void retryableOutcomeFailsTheLaterItemsOfItsId(int status) {
    ItemOrder order =
        new ItemOrder(
            List.of(
                createWrite("a", "1", null),
                createWrite("b", "1", null),
                createWrite("a", "1", null)));

    completeRound(order, createFailure(status));

    assertThat(order.takeRound()).isEmpty();
    assertThat(order.listOutcomes())
        .extracting(outcome -> ((WriteResult.Failed) outcome.result()).failure().status())
        .containsExactly(status, 503, 503);
  }

  /** Each item of a round succeeds, fails, or stays without an outcome, as after a rerouting. */
  @Test
  void randomOutcomesKeepTheInvariants() {
    Random random = new Random(1);
    for (int run = 0; run < 2000; run++) {
      List<DocumentWrite> writes =
          Stream.generate(
                  () ->
                      createWrite(
                          random.nextInt(4) == 0 ? "b" : "a",
                          "id" + random.nextInt(2),
                          random.nextInt(4) == 0 ? "seller" : null))
              .limit(8)
              .toList();
      ItemOrder order = new ItemOrder(writes);
      int[] statuses = new int[writes.size()];
      for (List<Integer> round = order.takeRound(); !round.isEmpty(); round = order.takeRound()) {
        checkRound(writes, statuses, round);
        for (int itemIndex : round) {
          statuses[itemIndex] = new int[] {0, 0, 409, 409, 409, 503}[random.nextInt(6)];
          if (statuses[itemIndex] != 0) {
            order.recordOutcome(
                itemIndex, new WriteOutcome("a", null, createFailure(statuses[itemIndex])));
          }
        }
      }
      assertThat(order.listOutcomes()).hasSameSizeAs(writes);
    }
  }

  private static void checkRound(List<DocumentWrite> writes, int[] statuses, List<Integer> round) {
    assertThat(round).isSorted();
    for (int itemIndex : round) {
      assertThat(statuses[itemIndex]).isZero();
      for (int earlier = 0; earlier < itemIndex; earlier++) {
        if (round.contains(earlier)
            && writes.get(earlier).id().equals(writes.get(itemIndex).id())) {
          assertThat(writes.get(earlier)).isEqualTo(writes.get(itemIndex));
        } else if (writes.get(earlier).id().equals(writes.get(itemIndex).id())) {
          assertThat(statuses[earlier]).isEqualTo(409);
        }
      }
    }
  }

  private static List<Integer> completeRound(ItemOrder order, WriteResult result) {
    List<Integer> round = order.takeRound();
    round.forEach(itemIndex -> order.recordOutcome(itemIndex, new WriteOutcome("a", "1", result)));
    return round;
  }

  private static WriteResult createFailure(int status) {
    return new WriteResult.Failed(new Failure(status, "test_exception", "failed"));
  }

  private static DocumentWrite createWrite(
      String name, @Nullable String id, @Nullable String routing) {
    return new DocumentWrite(
        name, id, routing, new WriteItem.Delete(), WriteItem.Condition.NONE, false);
  }
}
