package wulan.api.page;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.api.search.Collapse;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.Rescore;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;

/**
 * The plain searches that a search with a {@link Composition} consists of. A node runs them all on
 * the same readers, so a shard and a sequence number identify a document in each.
 *
 * <p>The organic rankings come first: one for each query of a hybrid search, and otherwise one. A
 * last ranking has the promoted hits, or the first hit after {@code search_after}. The hits of all
 * rankings travel in one {@link Hits}, each with a tag as its last sort value. The tag has the
 * index of the ranking in its low bits, and above them the document hash or 0.
 */
public final class Rankings {
  private static final int RANKING_INDEX_BITS = Long.SIZE - HitHashes.DOCUMENT_HASH_BITS;

  private final SearchBody body;
  private final Composition composition;
  private final List<SearchBody> searches = new ArrayList<>();
  private final int organicCount;

  /** {@code body} has a composition. */
  public Rankings(SearchBody body) {
    this.body = body;
    this.composition = requireNonNull(body.composition());
    Hybrid hybrid = composition.hybrid();
    if (hybrid == null) {
      searches.add(createMainSearch(composition.organicDepth(), body.minScore()));
    } else {
      // Ranks are those of all hits, so the groups are limited only after the fusion.
      Collapse keysOnly =
          body.collapse() == null
              ? null
              : new Collapse(body.collapse().field(), Map.of(), Map.of(), 1, Integer.MAX_VALUE);
      for (Query query : hybrid.queries()) {
        searches.add(
            createSearch(
                query, createHits(hybrid.depth(), List.of()), keysOnly, null, body.rescore()));
      }
    }
    organicCount = searches.size();
    Promotion promotion = composition.promotion();
    if (promotion != null) {
      HitsRequest hits = createHits(composition.promotedDepth(), promotion.sort());
      searches.add(createSearch(promotion.query(), hits, body.collapse(), null, null));
    } else if (body.searchAfter() != null) {
      HitsRequest hits = createHits(1, body.hits().sort());
      searches.add(createSearch(body.query(), hits, null, body.searchAfter(), null));
    }
  }

  /** Returns one search for each ranking. */
  public List<SearchBody> listSearches() {
    return searches;
  }

  /**
   * Returns the further search that has the count, the aggregations and the suggestions, or null if
   * the first ranking has them.
   */
  public @Nullable SearchBody findSummarySearch() {
    boolean hasSummary =
        body.totalHitsLimit() != SearchBody.COUNT_NONE
            || !body.aggregations().isEmpty()
            || !body.suggesters().isEmpty();
    return composition.hybrid() != null && hasSummary ? createMainSearch(0, null) : null;
  }

  /** Returns the search whose query highlights and explains the promoted or the organic hits. */
  public SearchBody getFetchSearch(boolean isPromoted) {
    return isPromoted ? searches.getLast() : body.withComposition(null);
  }

  /** Returns a search that scores with the terms of all rankings. */
  public SearchBody createStatisticsSearch() {
    Promotion promotion = composition.promotion();
    return body.withComposition(null)
        .withQuery(
            promotion == null
                ? body.query()
                : Query.Bool.createUnion(List.of(body.query(), promotion.query())));
  }

  public boolean isPromoted(Hit taggedHit) {
    return composition.promotion() != null && getRankingIndex(taggedHit) == organicCount;
  }

  /**
   * Returns the hits of {@code rankings}, the results of {@link #listSearches}, whose document
   * hashes {@link #combineRankings} needs. If one ranking by stable keys fills the page, a hash
   * matters only for the hits that the page can reach, also after a merge with other shards.
   */
  public List<Hit> selectHashedHits(List<Hits> rankings) {
    PageCursor cursor = composition.cursor();
    if (cursor == null || cursor.origin() == null) {
      return List.of();
    } else if (searches.size() > 1
        || composition.hybrid() != null
        || body.rescore() != null
        || body.collapse() != null) {
      return rankings.stream().flatMap(ranking -> ranking.hits().stream()).toList();
    }
    List<Hit> hits = rankings.getFirst().hits();
    HitComparator comparator = new HitComparator(body.hits().sort());
    int start = 0;
    while (start < hits.size()
        && PageComposer.isBeforePosition(hits.get(start), cursor.organic(), comparator, true)) {
      start++;
    }
    int shownCount = cursor.organic().tiedHits().size() + cursor.promoted().tiedHits().size();
    return hits.subList(
        start, (int) Math.min(hits.size(), (long) start + shownCount + body.hits().getLimit()));
  }

  /** Combines the results of {@link #listSearches}. {@code documentHashes} can lack hits. */
  public List<Hit> combineRankings(List<Hits> rankings, Map<DocumentKey, Long> documentHashes) {
    List<List<Hit>> taggedRankings = new ArrayList<>(rankings.size());
    for (Hits ranking : rankings) {
      long index = taggedRankings.size();
      List<Hit> taggedHits = new ArrayList<>(ranking.hits().size());
      for (Hit hit : ranking.hits()) {
        List<@Nullable Object> values = new ArrayList<>(hit.sortValues().size() + 1);
        values.addAll(hit.sortValues());
        values.add(
            (documentHashes.getOrDefault(new DocumentKey(hit), 0L) << RANKING_INDEX_BITS) | index);
        taggedHits.add(hit.withSortValues(values));
      }
      taggedRankings.add(taggedHits);
    }
    return listInFetchOrder(taggedRankings);
  }

  /** Merges the results of disjoint sets of shards. */
  public Hits mergeHits(List<Hits> parts) {
    return parts.size() == 1
        ? parts.getFirst()
        : Hits.mergeHits(
                parts.stream().map(part -> part.withHits(List.of())).toList(), List.of(), 0)
            .withHits(listInFetchOrder(mergeRankings(parts)));
  }

  /**
   * Returns a test of whether a node has omitted a hit that belongs in {@code merged}. It gets the
   * node's hits, and the depth to which the node has ranked.
   */
  public BiPredicate<Hits, Integer> createOmissionTest(Hits merged) {
    List<List<Hit>> mergedRankings = mergeRankings(List.of(merged));
    return (nodeHits, nodeDepth) -> {
      if (nodeDepth >= composition.getDepth()) {
        return false;
      }
      List<List<Hit>> nodeRankings = mergeRankings(List.of(nodeHits));
      for (int i = 0; i < organicCount; i++) {
        List<Hit> ranking = mergedRankings.get(i);
        if (nodeRankings.get(i).size() == nodeDepth
            && (ranking.size() < composition.getDepth()
                || new HitComparator(body.hits().sort())
                        .compare(nodeRankings.get(i).getLast(), ranking.getLast())
                    < 0)) {
          return true;
        }
      }
      return false;
    };
  }

  /** Composes the page of the search from {@code merged}, which is the result of all shards. */
  public ComposedPage composePage(Hits merged) {
    return new PageComposer(body, searches, mergeRankings(List.of(merged))).composePage();
  }

  /** Returns {@code taggedHit} as the search of its ranking has returned it. */
  public static Hit removeTag(Hit taggedHit) {
    List<@Nullable Object> values = taggedHit.sortValues();
    return taggedHit.withSortValues(values.subList(0, values.size() - 1));
  }

  private static int getRankingIndex(Hit taggedHit) {
    return (int) (getTag(taggedHit) & ((1 << RANKING_INDEX_BITS) - 1));
  }

  /** Returns 0 unless the hit's node had it among {@link #selectHashedHits}. */
  static long getDocumentHash(Hit taggedHit) {
    return getTag(taggedHit) >>> RANKING_INDEX_BITS;
  }

  private static long getTag(Hit taggedHit) {
    return (Long) requireNonNull(taggedHit.sortValues().getLast());
  }

  private List<List<Hit>> mergeRankings(List<Hits> parts) {
    List<List<Hit>> rankings = new ArrayList<>(searches.size());
    searches.forEach(_ -> rankings.add(new ArrayList<>()));
    for (Hits part : parts) {
      part.hits().forEach(hit -> rankings.get(getRankingIndex(hit)).add(hit));
    }
    for (int i = 0; i < rankings.size(); i++) {
      // A second part forces the sort, which the order of a single part also needs.
      List<Hits> unsorted = List.of(Hits.EMPTY.withHits(rankings.get(i)), Hits.EMPTY);
      rankings.set(i, searches.get(i).mergeHits(unsorted).hits());
    }
    return rankings;
  }

  /**
   * Lists the hits of {@code rankings}. Those that they alone would put on the pages up to the
   * requested one come first, because a node fetches its first hits without a further request.
   */
  private List<Hit> listInFetchOrder(List<List<Hit>> rankings) {
    List<Hit> hits = new PageComposer(body, searches, rankings).listLeadingHits();
    Set<Hit> leadingHits = Collections.newSetFromMap(new IdentityHashMap<>(hits.size()));
    leadingHits.addAll(hits);
    for (List<Hit> ranking : rankings) {
      for (Hit hit : ranking) {
        if (!leadingHits.contains(hit)) {
          hits.add(hit);
        }
      }
    }
    return hits;
  }

  private HitsRequest createHits(int depth, List<SortKey> sort) {
    return new HitsRequest(0, depth, sort, body.hits().trackScores(), body.hits().fetch());
  }

  private SearchBody createMainSearch(int depth, @Nullable Float minScore) {
    return new SearchBody(
        body.query(),
        body.postFilter(),
        minScore,
        createHits(depth, body.hits().sort()),
        null,
        body.collapse(),
        body.totalHitsLimit(),
        0,
        body.aggregations(),
        body.rescore(),
        body.isConfined(),
        body.suggesters(),
        null);
  }

  /** Returns a search that only ranks. */
  private SearchBody createSearch(
      Query query,
      HitsRequest hits,
      @Nullable Collapse collapse,
      @Nullable SearchAfter after,
      @Nullable Rescore rescore) {
    return new SearchBody(
        query,
        body.postFilter(),
        after == null ? null : body.minScore(),
        hits,
        after,
        collapse,
        SearchBody.COUNT_NONE,
        0,
        List.of(),
        rescore,
        body.isConfined(),
        List.of(),
        null);
  }
}
