package wulan.api.page;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.api.search.GroupCounts;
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
    private final boolean hasStableKeys;
    private final List<Hit> takenHits = new ArrayList<>();
    private int nextIndex;
    private boolean lacksHits;

    /**
     * Without {@code hasStableKeys}, a score depends on the order of other hits, which an edit can
     * change, or an edit can move a shown hit to another ranking. A position then treats all hits
     * as tied.
     */
    CandidateQueue(
        List<Candidate> candidates,
        List<SortKey> sort,
        boolean isTruncated,
        boolean hasStableKeys) {
      this.candidates = candidates;
      this.comparator = new HitComparator(sort);
      this.isTruncated = isTruncated;
      this.hasStableKeys = hasStableKeys;
    }

    private int compareKeys(Hit left, Hit right) {
      return hasStableKeys ? comparator.compareKeys(left, right) : 0;
    }

    /** Its {@code tiedHits} are not skipped here, because they are not eligible at any rank. */
    void skipToPosition(PageCursor.Position position) {
      if (position.lastHit() != null) {
        skipCandidates(hit -> isBeforePosition(hit, position, comparator, hasStableKeys));
      }
    }

    /** Counts the leading hits that {@code isEarlier} accepts as those of earlier pages. */
    void skipCandidates(Predicate<Hit> isEarlier) {
      for (; nextIndex < candidates.size(); nextIndex++) {
        if (!isEarlier.test(candidates.get(nextIndex).ranked())) {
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
          takenHits.add(candidate.ranked());
          return candidate;
        }
      }
      lacksHits |= isTruncated;
      return null;
    }

    /** Returns the position after the last hit that this page or an earlier one has taken. */
    PageCursor.Position getPosition(PageCursor.Position start) {
      if (takenHits.isEmpty()) {
        return new PageCursor.Position(
            start.lastHit(), Math.max(nextIndex, start.tiedHits().size()), start.tiedHits());
      }
      Hit last = Rankings.removeTag(takenHits.getLast());
      // The gaps between sequence numbers count the documents that a confined client cannot read.
      long seqNo = body.isConfined() && PageComposer.this.start.origin() != null ? 0 : last.seqNo();
      return new PageCursor.Position(
          new Hit(last.shardOrdinal(), seqNo, 0, last.score(), last.sortValues(), null, null),
          nextIndex,
          listTiedHits(start));
    }

    private List<PageCursor.ShownHit> listTiedHits(PageCursor.Position start) {
      Hit last = takenHits.getLast();
      boolean tiesWithStart = start.lastHit() != null && compareKeys(start.lastHit(), last) == 0;
      if (Rankings.getDocumentHash(last) == 0 || (tiesWithStart && start.tiedHits().isEmpty())) {
        return List.of();
      }
      List<PageCursor.ShownHit> tiedHits =
          new ArrayList<>(tiesWithStart ? start.tiedHits() : List.of());
      for (Hit hit : takenHits) {
        if (compareKeys(hit, last) == 0) {
          tiedHits.add(
              new PageCursor.ShownHit(
                  Rankings.getDocumentHash(hit), HitHashes.hashGroup(hit.collapseKey())));
        }
      }
      return tiedHits;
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
  private final GroupCounts groups = new GroupCounts();

  // The tied hits of the cursor, which count even if an edit has moved them out of a ranking.
  private final Set<Long> shownDocumentHashes = new HashSet<>();
  private final Map<Long, Integer> shownCountsByGroupHash = new HashMap<>();

  /** {@code rankings} are the sorted hits of {@code searches}, which {@link Rankings} lists. */
  PageComposer(SearchBody body, List<SearchBody> searches, List<List<Hit>> rankings) {
    this.body = body;
    this.composition = requireNonNull(body.composition());
    this.start = Objects.requireNonNullElse(composition.cursor(), PageCursor.START);
    this.rankings = rankings;
    for (PageCursor.Position position : List.of(start.organic(), start.promoted())) {
      for (PageCursor.ShownHit hit : position.tiedHits()) {
        shownDocumentHashes.add(hit.documentHash());
        shownCountsByGroupHash.merge(hit.groupHash(), 1, Integer::sum);
      }
    }
    Hybrid hybrid = composition.hybrid();
    if (hybrid == null) {
      fuser = null;
      organic =
          createQueue(
              searches.getFirst(), rankings.getFirst(), searches.getFirst().rescore() == null);
    } else {
      fuser =
          new ScoreFuser(
              requireNonNull(hybrid.fusion()), rankings.subList(0, hybrid.queries().size()));
      organic = new CandidateQueue(fuser.listCandidates(body.minScore()), List.of(), false, false);
    }
    promoted =
        composition.promotion() == null
            ? new CandidateQueue(List.of(), List.of(), false, true)
            : createQueue(searches.getLast(), rankings.getLast(), false);
  }

  /** Returns whether {@code hit} counts as one of the earlier pages because of its rank. */
  static boolean isBeforePosition(
      Hit hit, PageCursor.Position position, HitComparator comparator, boolean hasStableKeys) {
    Hit last = position.lastHit();
    return last != null
        && (position.tiedHits().isEmpty()
            ? comparator.compare(hit, last) <= 0
            : hasStableKeys && comparator.compareKeys(hit, last) < 0);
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
                promoted.getPosition(start.promoted()),
                start.origin()),
        organic.lacksHits,
        promoted.lacksHits,
        fused.size(),
        fused.isEmpty() ? Float.NaN : fused.getFirst().ranked().score());
  }

  private CandidateQueue createQueue(SearchBody search, List<Hit> ranking, boolean hasStableKeys) {
    List<Candidate> candidates = new ArrayList<>(ranking.size());
    ranking.forEach(hit -> candidates.add(new Candidate(hit, hit)));
    return new CandidateQueue(
        candidates,
        search.hits().sort(),
        ranking.size() >= search.hits().getLimit(),
        hasStableKeys);
  }

  private List<ComposedPage.Entry> placeHits(boolean explainsFusion) {
    List<ComposedPage.Entry> entries = new ArrayList<>();
    if (body.searchAfter() != null) {
      if (rankings.getLast().isEmpty()) {
        return entries;
      }
      Hit first = rankings.getLast().getFirst();
      organic.skipCandidates(hit -> organic.comparator.compare(hit, first) < 0);
    }
    organic.skipToPosition(start.organic());
    promoted.skipToPosition(start.promoted());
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
    return !shownDocumentHashes.contains(Rankings.getDocumentHash(hit))
        && seenDocuments.add(new DocumentKey(hit))
        && (body.collapse() == null
            || groups.countHit(hit) <= body.collapse().maxHitsPerGroup() - countShownHits(hit));
  }

  /** Returns how many of the cursor's tied hits are in the group of {@code hit}. */
  private int countShownHits(Hit hit) {
    return shownCountsByGroupHash.isEmpty()
        ? 0
        : shownCountsByGroupHash.getOrDefault(HitHashes.hashGroup(hit.collapseKey()), 0);
  }
}
