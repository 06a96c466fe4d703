package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.index.Postings;
import wulan.engine.store.ShardSnapshot;

/**
 * The statistics that deletions correct equal those of the live documents' texts, in any snapshot.
 */
class DeletionStatisticsTest {
  private static final int WORD_COUNT = 150;

  private record Version(ShardSnapshot snapshot, Map<Integer, List<String>> wordsById) {}

  @ParameterizedTest
  @CsvSource({"1, 4", "2, 5", "3, 5"})
  void countsOnlyLiveDocuments(int seed, int formatVersion, @TempDir Path directory)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Integer, List<String>> wordsById = new HashMap<>();
    List<Version> versions = new ArrayList<>();
    try (SearchedShard shard =
        new SearchedShard(directory, "{\"title\":{\"type\":\"text\"}}", formatVersion)) {
      int docCount = 6_000;
      shard.addDocuments(docCount, id -> generateSource(id, random, wordsById));
      shard.getStore().commitStore(new byte[0]);
      shard.addDocuments(300, id -> generateSource(id, random, wordsById));
      for (int round = 0; round < 120; round++) {
        // Some rounds delete more documents than the log of deletions holds.
        for (int left = round % 40 == 39 ? 700 : random.nextInt(4); left > 0; left--) {
          int id = random.nextInt(docCount + 300);
          shard.deleteDocument(Integer.toString(id));
          wordsById.remove(id);
        }
        versions.add(new Version(shard.acquireSnapshot(), Map.copyOf(wordsById)));
        checkStatistics(versions.getLast(), random);
        checkStatistics(
            versions.get(Math.max(0, round - random.nextInt(round % 10 == 0 ? 100 : 3))), random);
      }
      versions.forEach(version -> version.snapshot().close());
    }
  }

  /**
   * Word {@code n} is about 1 / n as frequent as the first, so the postings have every encoding.
   */
  private static String generateSource(
      int id, SplittableRandom random, Map<Integer, List<String>> wordsById) {
    List<String> words = new ArrayList<>(id < 3_000 ? List.of("range") : List.of());
    for (int left = random.nextInt(id % 10 == 0 ? 60 : 4); left > 0; left--) {
      words.add("w" + (int) Math.pow(WORD_COUNT, random.nextDouble()));
    }
    wordsById.put(id, words);
    return "{\"title\":\"" + String.join(" ", words) + "\"}";
  }

  private static void checkStatistics(Version version, SplittableRandom random) throws IOException {
    IndexReader reader = version.snapshot().getReader();
    Collection<List<String>> texts = version.wordsById().values();
    assertThat(reader.getDocCount("title"))
        .isEqualTo(texts.stream().filter(words -> !words.isEmpty()).count());
    assertThat(reader.getSumTotalTermFreq("title"))
        .isEqualTo(texts.stream().mapToLong(List::size).sum());
    Map<String, Long> docFreqs =
        texts.stream()
            .flatMap(words -> words.stream().distinct())
            .collect(Collectors.groupingBy(word -> word, Collectors.counting()));
    for (Map.Entry<String, Long> expected : docFreqs.entrySet()) {
      if (random.nextInt(3) == 0) {
        long docFreq = 0;
        for (SearchSegment segment : SearchShard.getShard(version.snapshot()).getSegments()) {
          Postings postings =
              segment.getIndex().findPostings("title", new BytesRef(expected.getKey()));
          docFreq += postings == null ? 0 : segment.countLiveDocs(postings);
        }
        assertThat(docFreq).as(expected.getKey()).isEqualTo(expected.getValue());
        assertThat(reader.docFreq(new Term("title", expected.getKey())))
            .isEqualTo(expected.getValue().intValue());
      }
    }
  }
}
