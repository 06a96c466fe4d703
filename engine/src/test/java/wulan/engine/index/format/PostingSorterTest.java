package wulan.engine.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostingSorterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 30, 64, 2_048, 70_000, 5_000_000})
  void sortsAnyNumberOfRunsAndKeepsTheLowHalves(int maxDoc) {
    SplittableRandom random = new SplittableRandom(maxDoc);
    PostingSorter sorter = new PostingSorter(new long[maxDoc + 1]);
    for (int round = 0; round < 300; round++) {
      long[] postings =
          random
              .ints(1 + random.nextInt(1 << random.nextInt(14)), 0, maxDoc)
              .distinct()
              .mapToLong(doc -> (long) doc << Integer.SIZE | random.nextLong() >>> Integer.SIZE)
              .toArray();
      int runCount = round % 9;
      for (int run = 1, start = 0; run <= runCount; run++) {
        int end = run == runCount ? postings.length : random.nextInt(start, postings.length + 1);
        Arrays.sort(postings, start, end);
        start = end;
      }
      long[] expected = Arrays.stream(postings).sorted().toArray();
      sorter.sortPostings(postings, postings.length);
      assertThat(postings).isEqualTo(expected);
    }
  }
}
