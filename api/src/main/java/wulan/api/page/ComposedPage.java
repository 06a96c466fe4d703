package wulan.api.page;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;

/**
 * A page of a search with a {@link Composition}. It is valid only if both rankings were deep
 * enough.
 *
 * @param next the position after the page, or null if the result list ends within it
 * @param lacksOrganicHits whether the page needs hits beyond {@link Composition#organicDepth}
 * @param lacksPromotedHits whether it needs hits beyond {@link Composition#promotedDepth}
 * @param fusedCount the hits of a hybrid search that reach its {@code min_score}
 * @param maxFusedScore NaN if the search is not hybrid or has no hit
 */
public record ComposedPage(
    List<Entry> entries,
    @Nullable PageCursor next,
    boolean lacksOrganicHits,
    boolean lacksPromotedHits,
    int fusedCount,
    float maxFusedScore) {
  /**
   * @param hit the instance in the result of its node
   * @param explanation how {@code score} was fused, if the search has {@code explain}
   */
  public record Entry(Hit hit, float score, boolean isPromoted, @Nullable JsonNode explanation) {}
}
