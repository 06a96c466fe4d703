package wulan.api.page;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;
import wulan.runtime.WulanException;

/**
 * Fills the positions of the result list in order. A promoted position takes the next eligible
 * promoted hit, if there is one, and any other position the next eligible organic hit. A hit is
 * eligible unless it has a position already, or its group has {@code max_hits_per_group} of them.
 * Used once.
 */
final class PageComposer {
  /** The hits of one ranking, of which the first {@code nextIndex} are placed or skipped. */
  private final class CandidateQueue {
    private final List<Candidate> candidates;
    private final HitComparator comparator;
    private final boolean isTruncated;
    private int nextIndex;
    private boolean lacksHits;

    CandidateQueue(List<Candidate> candidates, List<SortKey> sort, boolean isTruncated) {
      this.candidates = candidates;
      this.comparator = new HitComparator(sort);
      this.isTruncated = isTruncated;
    }

    /** Counts the hits before {@code position}, or up to it, as those of earlier pages. */
    void skipCandidates(Hit position, boolean includesPosition) {
      for (; nextIndex < candidates.size(); nextIndex++) {
        int order = comparator.compare(candidates.get(nextIndex).ranked(), position);
        if (order > 0 || (order == 0 && !includesPosition)) {
          return;
        }
        tryPlaceHit(candidates.get(nextIndex).ranked());
      }
      lacksHits |= isTruncated;
    }

    @Nullable Candidate takeCandidate() {
      while (nextIndex < candidates.size()) {
        Candidate candidate = candidates.get(nextIndex++);
        if (tryPlaceHit(candidate.ranked())) {
          return candidate;
        }
      }
      lacksHits |= isTruncated;
      return null;
    }

    /** Returns the position of the next candidate, which is never before {@code start}. */
    PageCursor.Position getPosition(PageCursor.Position start) {
      Hit last = nextIndex == 0 ? null : Rankings.removeTag(candidates.get(nextIndex - 1).ranked());
      Hit startHit = start.lastHit();
      return new PageCursor.Position(
          last == null || (startHit != null && comparator.compare(last, startHit) < 0)
              ? startHit
              : new Hit(
                  last.shardOrdinal(),
                  last.seqNo(),
                  0,
                  last.score(),
                  last.sortValues(),
                  null,
                  null),
          nextIndex);
    }
  }

  private final SearchBody body;
  private final Composition composition;
  private final PageCursor start;
  private final List<List<Hit>> rankings;
  private final @Nullable ScoreFuser fuser;
  private final CandidateQueue organic;
  private final CandidateQueue promoted;
  private final Set<DocumentKey> seenDocuments = new HashSet<>();
  private final Map<@Nullable Object, Integer> hitCountsByGroup = new HashMap<>();

  /** {@code rankings} are the sorted hits of {@code searches}, which {@link Rankings} lists. */
  PageComposer(SearchBody body, List<SearchBody> searches, List<List<Hit>> rankings) {
    this.body = body;
    this.composition = requireNonNull(body.composition());
    this.start = Objects.requireNonNullElse(composition.cursor(), PageCursor.START);
    this.rankings = rankings;
    Hybrid hybrid = composition.hybrid();
    if (hybrid == null) {
      fuser = null;
      organic = createQueue(searches.getFirst(), rankings.getFirst());
    } else {
      fuser =
          new ScoreFuser(
              requireNonNull(hybrid.fusion()), rankings.subList(0, hybrid.queries().size()));
      organic = new CandidateQueue(fuser.listCandidates(body.minScore()), List.of(), false);
    }
    promoted =
        composition.promotion() == null
            ? new CandidateQueue(List.of(), List.of(), false)
            : createQueue(searches.getLast(), rankings.getLast());
  }

  /** Returns the hits from the cursor to the end of the page. The caller may modify the list. */
  List<Hit> listLeadingHits() {
    List<Hit> hits = new ArrayList<>();
    placeHits(false).forEach(entry -> hits.add(entry.hit()));
    return hits;
  }

  ComposedPage composePage() {
    List<ComposedPage.Entry> entries = placeHits(body.hits().fetch().explain());
    int from = body.hits().from();
    Hybrid hybrid = composition.hybrid();
    if (hybrid != null
        && from > entries.size()
        && rankings.subList(0, hybrid.queries().size()).stream()
            .anyMatch(ranking -> ranking.size() == hybrid.depth())) {
      throw WulanException.createIllegalArgument(
          "Reached end of search result, increase pagination_depth value to see more results: [from] is [%d], but a [pagination_depth] of [%d] gives [%d] hits"
              .formatted(from, hybrid.depth(), entries.size()));
    }
    List<Candidate> fused = hybrid == null ? List.of() : organic.candidates;
    return new ComposedPage(
        entries.subList(Math.min(from, entries.size()), entries.size()),
        entries.size() < body.hits().getLimit()
            ? null
            : new PageCursor(
                start.offset() + entries.size(),
                organic.getPosition(start.organic()),
                promoted.getPosition(start.promoted())),
        organic.lacksHits,
        promoted.lacksHits,
        fused.size(),
        fused.isEmpty() ? Float.NaN : fused.getFirst().ranked().score());
  }

  private CandidateQueue createQueue(SearchBody search, List<Hit> ranking) {
    List<Candidate> candidates = new ArrayList<>(ranking.size());
    ranking.forEach(hit -> candidates.add(new Candidate(hit, hit)));
    return new CandidateQueue(
        candidates, search.hits().sort(), ranking.size() >= search.hits().getLimit());
  }

  private List<ComposedPage.Entry> placeHits(boolean explainsFusion) {
    List<ComposedPage.Entry> entries = new ArrayList<>();
    if (body.searchAfter() != null) {
      if (rankings.getLast().isEmpty()) {
        return entries;
      }
      organic.skipCandidates(rankings.getLast().getFirst(), false);
    }
    if (start.organic().lastHit() != null) {
      organic.skipCandidates(start.organic().lastHit(), true);
    }
    if (start.promoted().lastHit() != null) {
      promoted.skipCandidates(start.promoted().lastHit(), true);
    }
    Promotion promotion = composition.promotion();
    while (entries.size() < body.hits().getLimit()) {
      Candidate candidate =
          promotion != null && promotion.containsPosition(start.offset() + entries.size())
              ? promoted.takeCandidate()
              : null;
      boolean isPromoted = candidate != null;
      candidate = candidate != null ? candidate : organic.takeCandidate();
      if (candidate == null) {
        break;
      }
      entries.add(
          new ComposedPage.Entry(
              candidate.source(),
              candidate.ranked().score(),
              isPromoted,
              explainsFusion && fuser != null && !isPromoted
                  ? fuser.explainScore(candidate.ranked())
                  : null));
    }
    return entries;
  }

  /** Returns whether {@code hit} is eligible. It is not eligible afterwards. */
  private boolean tryPlaceHit(Hit hit) {
    return seenDocuments.add(new DocumentKey(hit))
        && (body.collapse() == null
            || hitCountsByGroup.merge(hit.collapseKey(), 1, Integer::sum)
                <= body.collapse().maxHitsPerGroup());
  }
}
