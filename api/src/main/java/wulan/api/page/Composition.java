package wulan.api.page;

import org.jspecify.annotations.Nullable;
import wulan.api.search.Collapse;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;

/**
 * The parts of a search whose page the coordinator composes of several {@link Rankings}.
 *
 * @param pipelineName the stored search pipeline that the request names, or {@link #NO_PIPELINE}
 * @param organicDepth how many hits of the search's query are ranked. The coordinator sets it
 * @param promotedDepth the same for the query of {@code promotion}
 */
public record Composition(
    @Nullable Hybrid hybrid,
    @Nullable Promotion promotion,
    @Nullable PageCursor cursor,
    @Nullable String pipelineName,
    int organicDepth,
    int promotedDepth) {
  public static final String NO_PIPELINE = "_none";

  /**
   * Returns whether the page of {@code body} depends on the hits before its {@code search_after},
   * because a group can have hits on both sides of that position.
   */
  public static boolean collapsesAcrossPosition(SearchBody body) {
    Collapse collapse = body.collapse();
    return collapse != null
        && body.searchAfter() != null
        && !(body.hits().sort().size() == 1
            && body.hits().sort().getFirst() instanceof SortKey.Field key
            && key.field().equals(collapse.field()));
  }

  /** Returns false if this only names a pipeline, which has no effect on {@code body}. */
  public boolean affectsPage(SearchBody body) {
    return hybrid != null || promotion != null || cursor != null || collapsesAcrossPosition(body);
  }

  /** Returns the number of hits in each organic ranking. */
  public int getDepth() {
    return hybrid == null ? organicDepth : hybrid.depth();
  }

  /** Returns the composition with which a node ranks only its share of {@link #getDepth}. */
  public Composition withDepth(int depth) {
    return hybrid == null
        ? withDepths(depth, promotedDepth)
        : withHybrid(new Hybrid(hybrid.queries(), depth, hybrid.fusion()));
  }

  public Composition withDepths(int newOrganicDepth, int newPromotedDepth) {
    return new Composition(
        hybrid, promotion, cursor, pipelineName, newOrganicDepth, newPromotedDepth);
  }

  public Composition withCursor(PageCursor newCursor) {
    return new Composition(hybrid, promotion, newCursor, pipelineName, organicDepth, promotedDepth);
  }

  public Composition withPromotion(Promotion newPromotion) {
    return new Composition(hybrid, newPromotion, cursor, pipelineName, organicDepth, promotedDepth);
  }

  public Composition withHybrid(Hybrid newHybrid) {
    return new Composition(newHybrid, promotion, cursor, pipelineName, organicDepth, promotedDepth);
  }
}
