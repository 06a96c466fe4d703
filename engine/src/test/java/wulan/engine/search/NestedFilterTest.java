package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the join on documents whose nested documents are absent or span several blocks. */
class NestedFilterTest {
  private static final int DOC_COUNT = 600;

  @Test
  void matchesTheParentsOfMatchingChildren(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<List<Integer>> sizesByDoc = new ArrayList<>();
    for (int doc = 0; doc < DOC_COUNT; doc++) {
      int childCount = random.nextInt(20) == 0 ? random.nextInt(200) : random.nextInt(3);
      sizesByDoc.add(random.ints(childCount, 0, 300).boxed().toList());
    }
    try (SearchedShard shard =
        new SearchedShard(
            directory,
            """
            {"number": {"type": "long"},
             "parts": {"type": "nested", "properties": {"size": {"type": "keyword"}}}}""")) {
      shard.addDocuments(
          DOC_COUNT,
          doc ->
              "{\"number\":%d,\"parts\":%s}"
                  .formatted(
                      doc,
                      sizesByDoc.get(doc).stream()
                          .map(size -> "{\"size\":" + size + "}")
                          .toList()));
      for (int size = 0; size < 300; size++) {
        int expectedSize = size;
        int first = random.nextInt(DOC_COUNT / 2);
        int end = first + random.nextInt(DOC_COUNT / 2);
        assertThat(
                shard.findSeqNos(
                    """
                    {"size": 600, "query": {"bool": {"filter": [
                      {"range": {"number": {"gte": %d, "lt": %d}}},
                      {"nested": {"path": "parts", "query": {"term": {"parts.size": %d}}}}]}}}"""
                        .formatted(first, end, size)))
            .isEqualTo(
                LongStream.range(first, end)
                    .filter(doc -> sizesByDoc.get((int) doc).contains(expectedSize))
                    .boxed()
                    .toList());
        if (size == 150) {
          shard.getStore().forceMerge(1);
          shard.getStore().refreshReader();
        }
      }
    }
  }
}
