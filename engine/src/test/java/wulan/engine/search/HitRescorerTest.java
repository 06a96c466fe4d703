package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.search.Hit;

/** Compares rescored pages with the combined scores of separate searches. */
class HitRescorerTest {
  private record ScoredHit(long seqNo, float score) {}

  private static final String QUERY = "{'match':{'title':'w0 w1'}}";
  private static final List<String> STAGE_QUERIES =
      List.of(
          "{'match_phrase':{'title':'w1 w2'}}",
          "{'function_score':{'query':{'range':{'price':{'gt':2}}},'field_value_factor':{'field':'price'}}}");

  @ParameterizedTest
  @CsvSource({"500, 500, 20", "500, 30, 100", "7, 300, 20", "5000, 5000, 3000"})
  void ranksByTheCombinedScores(
      int firstWindow, int secondWindow, int size, @TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (SearchedShard shard =
        new SearchedShard(
            directory, "{\"title\":{\"type\":\"text\"},\"price\":{\"type\":\"long\"}}")) {
      for (int segment = 0; segment < 3; segment++) {
        shard.getStore().commitStore(new byte[0]);
        shard.addDocuments(
            1_000,
            _ ->
                "{\"title\":\"w%d w%d w%d\",\"price\":%d}"
                    .formatted(
                        random.nextInt(4),
                        random.nextInt(4),
                        random.nextInt(9),
                        random.nextInt(6)));
      }
      int candidateCount = Math.max(size, Math.max(firstWindow, secondWindow));
      List<ScoredHit> expected = findHits(shard, "'query':" + QUERY, candidateCount);
      applyStage(shard, expected, STAGE_QUERIES.get(0), firstWindow);
      applyStage(shard, expected, STAGE_QUERIES.get(1), secondWindow);

      String stage =
          "{'window_size':%d,'query':{'query_weight':0.5,'rescore_query_weight':-2,'rescore_query':%s}}";
      String body =
          "'query':%s,'rescore':[%s,%s]"
              .formatted(
                  QUERY,
                  stage.formatted(firstWindow, STAGE_QUERIES.get(0)),
                  stage.formatted(secondWindow, STAGE_QUERIES.get(1)));
      assertThat(findHits(shard, body, size))
          .isEqualTo(expected.subList(0, Math.min(size, expected.size())));
    }
  }

  private static void applyStage(
      SearchedShard shard, List<ScoredHit> hits, String query, int windowSize) throws IOException {
    Map<Long, Float> scores =
        findHits(shard, "'query':" + query, 10_000).stream()
            .collect(Collectors.toMap(ScoredHit::seqNo, ScoredHit::score));
    for (int i = 0; i < hits.size(); i++) {
      long seqNo = hits.get(i).seqNo();
      float addend = i < windowSize ? -2 * scores.getOrDefault(seqNo, 0f) : 0;
      hits.set(i, new ScoredHit(seqNo, 0.5f * hits.get(i).score() + addend));
    }
    hits.sort(
        Comparator.comparingDouble(ScoredHit::score).reversed().thenComparing(ScoredHit::seqNo));
  }

  private static List<ScoredHit> findHits(SearchedShard shard, String members, int size)
      throws IOException {
    String json = "{'size':%d,%s}".formatted(size, members).replace('\'', '"');
    List<ScoredHit> hits = new ArrayList<>();
    for (Hit hit : shard.runSearch(json, () -> {}).hits().hits()) {
      hits.add(new ScoredHit(hit.seqNo(), hit.score()));
    }
    return hits;
  }
}
