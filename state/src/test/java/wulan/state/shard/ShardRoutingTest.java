package wulan.state.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of the terms 10, 20, 30 and so on starts a history. */
class ShardRoutingTest {
  /** A tail of term 1 that term 2 has replaced was never acknowledged, whatever followed. */
  @ParameterizedTest
  @ValueSource(ints = {7, 8, 9, 1000})
  void earlyTermsStayInOneHistoryAfterManyLaterOnes(int historyCount) {
    ShardRouting routing = addHistories(ShardRouting.UNASSIGNED, historyCount, 5);

    for (long term = 0; term < routing.primaryTerm(); term += 10) {
      assertThat(routing.isInOneHistory(term + 1, term + 9)).isTrue();
      assertThat(routing.isInOneHistory(term + 9, term + 10)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1100})
  void droppedHistoriesOfAnEarlierFormatStayUnknown(int laterCount) {
    ShardRouting unfinalized = addHistories(ShardRouting.UNASSIGNED, 9, 4);
    assertThat(unfinalized.historyStartTerms()).hasSize(8);

    assertThat(addHistories(unfinalized, laterCount, 5).isInOneHistory(9, 10)).isFalse();
  }

  @Test
  void droppedHistoriesOfAFullListStayUnknown() {
    ShardRouting routing = addHistories(ShardRouting.UNASSIGNED, 1100, 5);

    assertThat(routing.historyStartTerms()).hasSize(1024);
    assertThat(routing.isInOneHistory(9, 10)).isFalse();
  }

  private static ShardRouting addHistories(ShardRouting start, int count, int formatVersion) {
    ShardRouting routing = start;
    for (int index = 0; index < count; index++) {
      routing =
          routing.withPrimary(routing.primaryTerm() + 10, 1).withNewHistory(false, formatVersion);
    }
    return routing;
  }
}
