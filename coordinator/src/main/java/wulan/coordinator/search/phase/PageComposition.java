package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import wulan.api.page.ComposedPage;
import wulan.api.page.Composition;
import wulan.api.page.Hybrid;
import wulan.api.page.PageCursor;
import wulan.api.page.Promotion;
import wulan.api.page.Rankings;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.SearchPipelines;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Feature;
import wulan.state.ClusterState;
import wulan.state.index.IndexSettings;

/**
 * The three phases that a search with a {@link Composition} adds. Nodes rank from the first hit,
 * also for a later page. A deeper query replaces all rankings of a node, so that they come from one
 * reader of each shard.
 */
final class PageComposition {
  /** Hits beyond the estimated need, for duplicates and for writes since the previous page. */
  private static final int SPARE_HIT_COUNT = 4;

  /**
   * A {@code search_after} does not say how many hits precede it, so this many pages are assumed.
   */
  private static final int ASSUMED_PAGE_COUNT = 4;

  private static final int DEPTH_GROWTH_FACTOR = 4;

  private static final String PROMOTED_KEY = "_promoted";

  /** {@code page} is null if there are {@code shallowResults}, whose quota was too small. */
  private record Selection(List<NodeResult> shallowResults, @Nullable ComposedPage page) {}

  private final SearchAttempt attempt;
  private int maxDepth = Integer.MAX_VALUE;

  /** Null if the composition only names a pipeline. */
  private @Nullable ComposedPage page;

  PageComposition(SearchAttempt attempt) {
    this.attempt = attempt;
  }

  /** Precedes the query: resolves the search pipeline, and estimates the depth of each ranking. */
  void planRankings() {
    SearchBody body = attempt.shardRequest.body();
    ClusterState state = attempt.services.stateConfirmer().getAppliedState();
    Composition composition =
        SearchPipelines.resolvePipeline(state, attempt.targets, requireNonNull(body.composition()));
    PageCursor cursor = composition.cursor();
    if (cursor != null && Feature.CURSOR_ORIGINS.isEnabled(state.formatVersion())) {
      // With forged cursors, a confined client could find the sequence numbers of its documents.
      if (body.isConfined() && cursor.comparesSeqNos()) {
        throw WulanException.createIllegalArgument(
            "[cursor] does not name the hits that tie with its position, which a credential of a filtered alias needs; start again with the cursor [%s]"
                .formatted(PageCursor.START_TOKEN));
      } else if (!cursor.isFromEarlierFormat()) {
        composition = composition.withCursor(bindCursor(cursor));
      }
    }
    for (SearchTargets.Index index : attempt.targets.indices()) {
      maxDepth =
          Math.min(maxDepth, IndexSettings.MAX_RESULT_WINDOW.getValue(index.metadata().settings()));
    }
    Hybrid hybrid = composition.hybrid();
    if (hybrid != null && hybrid.depth() > maxDepth) {
      throw WulanException.createIllegalArgument(
          "[pagination_depth] must be less than or equal to [index.max_result_window], [%d], but was [%d]"
              .formatted(maxDepth, hybrid.depth()));
    }
    setComposition(composition.affectsPage(body) ? estimateDepths(body, composition) : null);
    attempt.completePhase();
  }

  /** Checks that {@code cursor} is from the searched indices, and searches at its time. */
  private PageCursor bindCursor(PageCursor cursor) {
    PageCursor bound =
        cursor.bindToSearch(
            attempt.targets.indices().stream().map(index -> index.metadata().uuid()).toList(),
            attempt.shardRequest.nowMillis());
    attempt.shardRequest =
        attempt.shardRequest.withCursorTime(requireNonNull(bound.origin()).nowMillis());
    return bound;
  }

  private Composition estimateDepths(SearchBody body, Composition composition) {
    PageCursor cursor = Objects.requireNonNullElse(composition.cursor(), PageCursor.START);
    long limit = body.hits().getLimit();
    long organicDepth = limit;
    if (cursor.offset() > 0) {
      organicDepth += cursor.organic().depth() + SPARE_HIT_COUNT;
    } else if (body.searchAfter() != null || cursor.organic().lastHit() != null) {
      organicDepth += ASSUMED_PAGE_COUNT * limit;
    }
    Promotion promotion = composition.promotion();
    long promotedDepth = 0;
    if (promotion != null) {
      long positionCount =
          promotion.countPositions(cursor.offset() + limit)
              - promotion.countPositions(cursor.offset());
      promotedDepth = cursor.promoted().depth() + 2 * positionCount + SPARE_HIT_COUNT;
    }
    return composition.withDepths(
        (int) Math.min(organicDepth, maxDepth), (int) Math.min(promotedDepth, maxDepth));
  }

  /** Follows the query: selects the hits to fetch, or requests a deeper query. */
  void selectHits() {
    SearchBody body = attempt.shardRequest.body();
    Composition composition = body.composition();
    if (composition == null) {
      attempt.completePhase();
      return;
    }
    Hits merged = attempt.page;
    attempt.reduceResults(
        attempt.hasLargeResults(),
        results -> createSelection(new Rankings(body), merged, results),
        selection -> {
          ComposedPage composed = selection.page();
          if (composed == null) {
            int fetchCount = body.hits().from() == 0 ? body.hits().size() : 0;
            selection
                .shallowResults()
                .forEach(result -> attempt.queryPhase.requestNodeQuery(result, true, fetchCount));
          } else if (composed.lacksOrganicHits() || composed.lacksPromotedHits()) {
            setComposition(
                composition.withDepths(
                    growDepth(composition.organicDepth(), composed.lacksOrganicHits()),
                    growDepth(composition.promotedDepth(), composed.lacksPromotedHits())));
            attempt.queryPhase.requestFullQuery(_ -> false);
          } else {
            page = composed;
            attempt.page =
                merged.withHits(composed.entries().stream().map(ComposedPage.Entry::hit).toList());
          }
          attempt.completePhase();
        });
  }

  /** Can run off the loop. */
  private static Selection createSelection(
      Rankings rankings, Hits merged, List<NodeResult> results) {
    BiPredicate<Hits, Integer> hasOmittedHits = rankings.createOmissionTest(merged);
    List<NodeResult> shallowResults =
        results.stream()
            .filter(result -> hasOmittedHits.test(result.getHits(), result.quota.limit()))
            .toList();
    return new Selection(
        shallowResults, shallowResults.isEmpty() ? rankings.composePage(merged) : null);
  }

  private int growDepth(int depth, boolean lacksHits) {
    if (lacksHits && depth >= maxDepth) {
      throw WulanException.createIllegalArgument(
          "Result window is too large: a page with [cursor], [promote], or [collapse] and [search_after] must end within the first [%d] hits. This limit can be set by changing the [index.max_result_window] index level setting."
              .formatted(maxDepth));
    }
    return lacksHits ? Math.clamp((long) depth * DEPTH_GROWTH_FACTOR, 1, maxDepth) : depth;
  }

  private void setComposition(@Nullable Composition composition) {
    attempt.shardRequest =
        attempt.shardRequest.withBody(attempt.shardRequest.body().withComposition(composition));
  }

  /** Follows the fetch: gives the hits their final scores and fields. */
  void finishHits() {
    if (page != null) {
      SearchBody body = attempt.shardRequest.body();
      Composition composition = requireNonNull(body.composition());
      List<Hit> hits = new ArrayList<>(page.entries().size());
      for (ComposedPage.Entry entry : page.entries()) {
        hits.add(finishHit(entry, attempt.page.hits().get(hits.size())));
      }
      boolean isHybrid = composition.hybrid() != null;
      attempt.page =
          new Hits(
              isHybrid && body.minScore() != null ? page.fusedCount() : attempt.page.totalCount(),
              isHybrid ? page.maxFusedScore() : attempt.page.maxScore(),
              hits);
      attempt.nextCursor =
          composition.cursor() == null || page.next() == null || hits.isEmpty()
              ? null
              : page.next().toToken();
    }
    attempt.completePhase();
  }

  /** Returns whether {@link #finishHits} has marked {@code hit} as promoted. */
  static boolean isPromoted(Hit hit) {
    JsonNode extras = hit.content() == null ? null : hit.content().extras();
    return extras != null && extras.has(PROMOTED_KEY);
  }

  /** A promoted hit has no {@code sort}, because its values are not those of the search's keys. */
  private static Hit finishHit(ComposedPage.Entry entry, Hit fetchedHit) {
    Hit hit = Rankings.removeTag(fetchedHit).withScore(entry.score());
    JsonNode explanation = entry.explanation();
    if (!entry.isPromoted() && explanation == null) {
      return hit;
    }
    HitContent content = requireNonNull(hit.content());
    ObjectNode extras = Json.createObject();
    if (content.extras() instanceof ObjectNode fetchedExtras) {
      extras.setAll(fetchedExtras);
    }
    if (entry.isPromoted()) {
      extras.put(PROMOTED_KEY, true).remove("sort");
      hit = hit.withSortValues(List.of());
    } else {
      extras.set("_explanation", explanation);
    }
    return hit.withContent(content.withExtras(extras));
  }
}
