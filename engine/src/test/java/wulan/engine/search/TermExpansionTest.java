package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.search.Hit;
import wulan.engine.store.ShardSnapshot;

/** Fuzzy terms and prefixes have the matches and scores of Lucene's own queries. */
class TermExpansionTest {
  private static final int MAX_HIT_COUNT = 10_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private int[] alphabet;
  private String stem;
  private int maxLength;

  /** The characters of the second alphabet have equal low bits, and 1 to 4 bytes in UTF-8. */
  @ParameterizedTest
  @CsvSource({
    "abcd, '', 7",
    "aAáаぁ𐁁ÿ, '', 6",
    "abcdefghijklmnopqrstuvwxyz, '', 4",
    "ab, '', 20",
    "012, listing-, 9",
    "012, https://example.org/listings/, 5"
  })
  void expandsAsLuceneDoes(String letters, String stem, int maxLength, @TempDir Path directory)
      throws IOException {
    alphabet = letters.codePoints().toArray();
    this.stem = stem;
    this.maxLength = maxLength;
    try (SearchedShard shard = new SearchedShard(directory, "{\"word\":{\"type\":\"keyword\"}}")) {
      int documentCount = 0;
      for (int round = 0; round < 60; round++) {
        int count = round % 30 == 0 ? 1_500 : random.nextInt(1, 40);
        shard.addDocuments(
            count, _ -> "{\"word\":[\"%s\",\"%s\"]}".formatted(generateWord(), generateWord()));
        documentCount += count;
        if (round % 20 == 10) {
          shard.getStore().commitStore(new byte[0]);
        }
        for (int i = 0; i < 5; i++) {
          shard.deleteDocument("" + random.nextInt(documentCount++));
          compareFuzzyQuery(shard);
        }
        String word = generateWord();
        String prefix =
            word.substring(
                0,
                word.offsetByCodePoints(
                    0, random.nextInt(word.codePointCount(0, word.length()) + 1)));
        compareHits(
            shard,
            "{\"prefix\":{\"word\":\"%s\"}}".formatted(prefix),
            new PrefixQuery(new Term("word", prefix)));
      }
    }
  }

  private void compareFuzzyQuery(SearchedShard shard) throws IOException {
    String word = generateWord();
    int editCount = random.nextInt(3);
    int prefixLength = List.of(0, 0, 0, 1, 3).get(random.nextInt(5));
    int expansionCount = List.of(1, 5, 50).get(random.nextInt(3));
    boolean hasTranspositions = random.nextInt(4) > 0;
    boolean isConstant = random.nextInt(4) == 0;
    compareHits(
        shard,
        """
        {"fuzzy": {"word": {"value": "%s", "fuzziness": %d, "prefix_length": %d,
          "max_expansions": %d, "transpositions": %s%s}}}"""
            .formatted(
                word,
                editCount,
                prefixLength,
                expansionCount,
                hasTranspositions,
                isConstant ? ", \"rewrite\": \"constant_score\"" : ""),
        new FuzzyQuery(
            new Term("word", word),
            editCount,
            prefixLength,
            expansionCount,
            hasTranspositions,
            isConstant
                ? MultiTermQuery.CONSTANT_SCORE_REWRITE
                : FuzzyQuery.defaultRewriteMethod(expansionCount)));
  }

  private static void compareHits(SearchedShard shard, String json, Query luceneQuery)
      throws IOException {
    Map<Long, Float> expectedScores = new HashMap<>();
    try (ShardSnapshot snapshot = shard.acquireSnapshot()) {
      IndexSearcher searcher = new IndexSearcher(snapshot.getReader());
      for (ScoreDoc hit : searcher.search(luceneQuery, MAX_HIT_COUNT).scoreDocs) {
        LeafReaderContext leaf = HitFetcher.findLeaf(snapshot, hit.doc);
        expectedScores.put(snapshot.getSeqNo(leaf, hit.doc - leaf.docBase), hit.score);
      }
    }
    List<Hit> hits =
        shard
            .runSearch("{\"size\":%d,\"query\":%s}".formatted(MAX_HIT_COUNT, json), () -> {})
            .hits()
            .hits();
    assertThat(hits.stream().collect(Collectors.toMap(Hit::seqNo, Hit::score)))
        .as(json)
        .isEqualTo(expectedScores);
  }

  private String generateWord() {
    return Stream.generate(() -> Character.toString(alphabet[random.nextInt(alphabet.length)]))
        .limit(random.nextInt(maxLength + 1))
        .collect(Collectors.joining("", stem, ""));
  }
}
