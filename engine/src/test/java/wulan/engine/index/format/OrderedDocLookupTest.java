package wulan.engine.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.engine.index.Column;
import wulan.engine.index.DocLookup;
import wulan.engine.index.Prefetcher;
import wulan.engine.store.tail.TailIndex;

class OrderedDocLookupTest {
  private static final int DOC_COUNT = 20_000;
  private static final String FIELD = "_seq_no";

  private final Random random = new Random(1);

  @Test
  void findsTheLowestDocumentOfEachValueInAnyDistribution() throws IOException {
    List<IntToLongFunction> distributions =
        List.of(
            rank -> 1000L + rank,
            rank -> rank / 3,
            rank -> rank / 100,
            rank -> (long) rank * rank,
            rank -> (long) (rank / 400) << 48 | rank,
            rank -> rank == 0 ? 0 : (1L << 50) + rank,
            _ -> random.nextInt(3 * DOC_COUNT),
            _ -> random.nextLong());
    for (IntToLongFunction distribution : distributions) {
      Column column = writeColumn(distribution);
      Map<Long, Integer> docsByValue = new HashMap<>();
      IntStream.range(0, DOC_COUNT)
          .forEach(doc -> docsByValue.putIfAbsent(column.readValue(doc), doc));

      for (long value : docsByValue.keySet()) {
        for (long neighbor : new long[] {value - 1, value, value + 1}) {
          DocLookup lookup = column.startLookup(neighbor);
          DocLookup.runAll(new DocLookup[] {lookup}, new Prefetcher());
          int expected = docsByValue.getOrDefault(neighbor, -1);
          assertThat(lookup.findDoc()).isEqualTo(expected);
          assertThat(column.findFirstDoc(neighbor)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void findsConsecutiveValuesInAboutThreeSteps() throws IOException {
    Column column = writeColumn(rank -> 1000L + rank);
    int stepCount = 0;

    for (int rank = 0; rank < DOC_COUNT; rank++) {
      for (DocLookup lookup = column.startLookup(1000L + rank); lookup.takeStep(null); ) {
        stepCount++;
      }
    }

    assertThat(stepCount).isLessThan(4 * DOC_COUNT);
  }

  private Column writeColumn(IntToLongFunction valueByRank) throws IOException {
    List<Long> values =
        IntStream.range(0, DOC_COUNT).mapToLong(valueByRank).boxed().collect(Collectors.toList());
    Collections.shuffle(values, random);
    TailIndex tail = new TailIndex();
    for (long value : values) {
      tail.addNumber(FIELD, value);
      tail.finishDocument();
    }
    Column column =
        RandomSegments.mergeSegments(
                List.of(new IndexMerger.Input(tail.createView(), null, null)),
                RandomSegments.createGoal(Map.of()))
            .index()
            .findColumn(FIELD);
    assertThat(column.getValueOrder()).isNotNull();
    return column;
  }
}
