package wulan.api.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;

class RankingsTest {
  private static final int NODE_COUNT = 3;
  private static final int DOCUMENT_COUNT = 200;
  private static final int PAGE_SIZE = 5;
  private static final PageCursor FIRST_CURSOR =
      new PageCursor(
          0,
          PageCursor.Position.START,
          PageCursor.Position.START,
          new PageCursor.Origin(0, List.of()));

  @Test
  void hashesOnlyOnePageAndTheShownTies() {
    List<Hit> hits = IntStream.range(0, DOCUMENT_COUNT).mapToObj(i -> createHit(i, i, i)).toList();
    PageCursor cursor = FIRST_CURSOR;
    for (int page = 0; page < 20; page++) {
      cursor = composePage(cursor, hits, false).next();
    }

    assertThat(createRankings(cursor).selectHashedHits(List.of(rankHits(hits, 0))))
        .hasSize(PAGE_SIZE + 1);
  }

  @Test
  void composesTheSamePagesAsWithTheHashesOfAllHits() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int scoreCount = random.nextInt(1, 30);
      List<Hit> hits = new ArrayList<>();
      for (int document = 0; document < DOCUMENT_COUNT; document++) {
        hits.add(createHit(document, document, random.nextInt(scoreCount)));
      }
      long seqNo = DOCUMENT_COUNT;
      for (PageCursor cursor = FIRST_CURSOR; cursor != null; ) {
        ComposedPage expected = composePage(cursor, hits, true);

        assertThat(composePage(cursor, hits, false)).as("seed %d", seed).isEqualTo(expected);

        cursor = expected.next();
        for (int edit = 0; edit < 10; edit++) {
          int document = random.nextInt(DOCUMENT_COUNT);
          float score =
              random.nextBoolean() ? hits.get(document).score() : random.nextInt(scoreCount);
          hits.set(document, createHit(document, seqNo++, score));
        }
      }
    }
  }

  /** {@code document} is also the hit's {@code doc}, and determines its node and its hash. */
  private static Hit createHit(int document, long seqNo, float score) {
    return new Hit(document % NODE_COUNT, seqNo, document, score, List.of(), null, null);
  }

  private static Rankings createRankings(PageCursor cursor) {
    HitsRequest page = new HitsRequest(0, PAGE_SIZE, List.of(), false, FetchOptions.DEFAULT);
    return new Rankings(
        SearchBody.createBody(Query.MATCH_ALL, page)
            .withComposition(new Composition(null, null, cursor, null, DOCUMENT_COUNT + 1, 0)));
  }

  private static Hits rankHits(List<Hit> hits, int node) {
    return Hits.EMPTY.withHits(
        hits.stream()
            .filter(hit -> hit.shardOrdinal() == node)
            .sorted(new HitComparator(List.of()))
            .toList());
  }

  private static ComposedPage composePage(PageCursor cursor, List<Hit> hits, boolean hashesAll) {
    Rankings rankings = createRankings(cursor);
    List<Hits> parts = new ArrayList<>();
    for (int node = 0; node < NODE_COUNT; node++) {
      Hits ranking = rankHits(hits, node);
      Map<DocumentKey, Long> hashes = new HashMap<>();
      for (Hit hit : hashesAll ? ranking.hits() : rankings.selectHashedHits(List.of(ranking))) {
        hashes.put(new DocumentKey(hit), hit.doc() + 1L);
      }
      parts.add(ranking.withHits(rankings.combineRankings(List.of(ranking), hashes)));
    }
    return rankings.composePage(rankings.mergeHits(parts));
  }
}
