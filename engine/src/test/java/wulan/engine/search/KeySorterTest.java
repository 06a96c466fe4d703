package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySorterTest {
  @Test
  void sortsARangeStablyForKeysOfAnyWidthAndSkew() {
    SplittableRandom random = new SplittableRandom(1);
    KeySorter sorter = new KeySorter();
    for (int round = 0; round < 1000; round++) {
      int minShift = random.nextInt(Long.SIZE);
      int maxShift = random.nextBoolean() ? minShift + 1 : Long.SIZE;
      long[] original = new long[random.nextInt(2, 1000)];
      Arrays.setAll(original, _ -> random.nextLong() >> random.nextInt(minShift, maxShift));
      int end = original.length - 1;
      int[] expected = IntStream.range(0, original.length).toArray();
      int[] sorted =
          IntStream.range(1, end)
              .boxed()
              .sorted(Comparator.comparingLong(index -> original[index]))
              .mapToInt(Integer::intValue)
              .toArray();
      System.arraycopy(sorted, 0, expected, 1, sorted.length);

      long[] keys = original.clone();
      int[] values = IntStream.range(0, original.length).toArray();
      sorter.sortRange(keys, values, 1, end);
      assertThat(values).isEqualTo(expected);
      assertThat(keys).isEqualTo(Arrays.stream(expected).mapToLong(i -> original[i]).toArray());
    }
  }
}
