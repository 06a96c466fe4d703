package wulan.engine.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.queries.spans.SpanCollector;
import org.apache.lucene.queries.spans.Spans;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.TokenGraph;
import wulan.engine.index.Cancellation;

/**
 * The matches of a {@link PhraseGraph} in one segment.
 *
 * <p>As in Lucene, a phrase matches at a start position if each of its terms is at most {@code
 * slop} positions after the start plus its offset in the phrase, and no occurrence is used twice.
 * The search for one start visits each {@link State} once, whatever number of paths lead to it.
 */
final class GraphPhraseSpans extends Spans {
  /** Only a slop with terms that repeat in several sections can cause this many states. */
  private static final int MAX_STATES_PER_CLAUSE = 32;

  private static final long NO_START = Long.MAX_VALUE;

  /** A {@link PhraseGraph.Alternative} with the postings of its terms. */
  private record Branch(List<@Nullable TermPositions> terms, boolean isFinal) {}

  /** The term at {@code position} of the document stands for that at {@code offset} of a phrase. */
  private record Occurrence(TermPositions term, int position, int offset) {}

  /**
   * @param usedPositions the last used position of each term that a remaining section could reuse
   */
  private record State(int sectionIndex, int offset, Map<TermPositions, Integer> usedPositions) {}

  /** The occurrences of one phrase, which matches at {@code start} with a slop of {@code width}. */
  private record Match(List<Occurrence> occurrences, long start, long width) {}

  private final Cancellation cancellation = Cancellation.getCurrent();
  private final List<List<Branch>> sections = new ArrayList<>();
  private final Map<TermPositions, Integer> lastSectionIndexByTerm = new HashMap<>();
  private final int slop;
  private final int postingsFlags;
  private final DocIdSetIterator candidates = new Candidates();
  private final List<Occurrence> occurrences = new ArrayList<>();
  private final Set<State> visitedStates = new HashSet<>();
  private int maxPhraseLength;

  /** The smallest increase of the start at which a term that failed to match can match. */
  private long minStartIncrement;

  private Match match = new Match(List.of(), 0, 0);
  private int startPosition = -1;
  private int endPosition = -1;

  GraphPhraseSpans(
      String field, PhraseGraph graph, int slop, TermsEnum dictionary, int postingsFlags)
      throws IOException {
    this.slop = slop;
    this.postingsFlags = postingsFlags;
    Map<BytesRef, TermPositions> positionsByTerm = new HashMap<>();
    for (BytesRef term : graph.listTerms()) {
      positionsByTerm.put(term, new TermPositions(new Term(field, term), dictionary));
    }
    for (List<PhraseGraph.Alternative> alternatives : graph.sections()) {
      List<Branch> branches = new ArrayList<>();
      for (PhraseGraph.Alternative alternative : alternatives) {
        List<@Nullable TermPositions> terms = new ArrayList<>();
        for (BytesRef bytes : alternative.terms()) {
          TermPositions term = bytes == null ? null : positionsByTerm.get(bytes);
          terms.add(term);
          if (term != null) {
            lastSectionIndexByTerm.put(term, sections.size());
          }
        }
        branches.add(new Branch(terms, alternative.isFinal()));
      }
      sections.add(branches);
      maxPhraseLength += branches.stream().mapToInt(branch -> branch.terms.size()).max().orElse(0);
    }
  }

  @Override
  public TwoPhaseIterator asTwoPhaseIterator() {
    return new TwoPhaseIterator(candidates) {
      @Override
      public boolean matches() throws IOException {
        return findFirstMatch();
      }

      @Override
      public float matchCost() {
        return positionsCost();
      }
    };
  }

  @Override
  public int docID() {
    return candidates.docID();
  }

  @Override
  public int nextDoc() throws IOException {
    return advance(docID() + 1);
  }

  @Override
  public int advance(int target) throws IOException {
    int doc = candidates.advance(target);
    while (doc != NO_MORE_DOCS && !findFirstMatch()) {
      doc = candidates.nextDoc();
    }
    return doc;
  }

  @Override
  public long cost() {
    return candidates.cost();
  }

  @Override
  public float positionsCost() {
    return 128f * lastSectionIndexByTerm.size();
  }

  @Override
  public int nextStartPosition() throws IOException {
    for (boolean hasMatch = startPosition < 0;
        hasMatch || findMatch(match.start + match.width + 1, NO_START, slop);
        hasMatch = false) {
      narrowMatch();
      var positions = match.occurrences.stream().mapToInt(Occurrence::position).summaryStatistics();
      // Spans must be ordered, so a match that starts before the previous one is omitted.
      if (positions.getMin() > startPosition) {
        startPosition = positions.getMin();
        endPosition = positions.getMax() + 1;
        return startPosition;
      }
    }
    startPosition = NO_MORE_POSITIONS;
    endPosition = NO_MORE_POSITIONS;
    return startPosition;
  }

  @Override
  public int startPosition() {
    return startPosition;
  }

  @Override
  public int endPosition() {
    return endPosition;
  }

  @Override
  public int width() {
    return (int) match.width;
  }

  @Override
  public void collect(SpanCollector collector) throws IOException {
    for (Occurrence occurrence : match.occurrences) {
      occurrence.term.collectPosition(collector, docID(), occurrence.position, postingsFlags);
    }
  }

  /** Replaces {@link #match} with the overlapping match that needs the smallest slop. */
  private void narrowMatch() throws IOException {
    long maxStart = match.start + match.width;
    boolean hasNarrowed = true;
    while (hasNarrowed && match.width > 0) {
      hasNarrowed = findMatch(match.start, maxStart, match.width - 1);
    }
  }

  private boolean findFirstMatch() throws IOException {
    startPosition = -1;
    endPosition = -1;
    return findMatch(-maxPhraseLength, NO_START, slop);
  }

  /**
   * Sets {@link #match} to the first one between the two starts; returns false if there is none.
   */
  private boolean findMatch(long minStart, long maxStart, long maxWidth) throws IOException {
    for (long start = minStart; start <= maxStart; start += minStartIncrement) {
      occurrences.clear();
      visitedStates.clear();
      minStartIncrement = NO_START;
      if (matchSections(0, 0, start, maxWidth)) {
        var starts =
            occurrences.stream()
                .mapToLong(occurrence -> occurrence.position - occurrence.offset)
                .summaryStatistics();
        match =
            new Match(List.copyOf(occurrences), starts.getMin(), starts.getMax() - starts.getMin());
        return true;
      } else if (minStartIncrement == NO_START) {
        break;
      }
    }
    return false;
  }

  /** Extends {@link #occurrences} to a whole phrase, or leaves them unchanged and returns false. */
  private boolean matchSections(int sectionIndex, int offset, long start, long maxWidth)
      throws IOException {
    Map<TermPositions, Integer> usedPositions = new HashMap<>();
    for (Occurrence used : occurrences) {
      if (used.position >= start + offset
          && lastSectionIndexByTerm.getOrDefault(used.term, -1) >= sectionIndex) {
        usedPositions.put(used.term, used.position);
      }
    }
    if (!visitedStates.add(new State(sectionIndex, offset, usedPositions))) {
      return false;
    }
    TokenGraph.checkClauseCount(visitedStates.size() / MAX_STATES_PER_CLAUSE);
    int occurrenceCount = occurrences.size();
    for (Branch branch : sections.get(sectionIndex)) {
      cancellation.countSteps(1 + occurrenceCount);
      if (matchBranch(branch, offset, start, maxWidth)
          && (branch.isFinal
              || matchSections(sectionIndex + 1, offset + branch.terms.size(), start, maxWidth))) {
        return true;
      }
      occurrences.subList(occurrenceCount, occurrences.size()).clear();
    }
    return false;
  }

  /** Each term takes its first possible occurrence, which leaves the most for its repetitions. */
  private boolean matchBranch(Branch branch, int firstOffset, long start, long maxWidth)
      throws IOException {
    for (int i = 0; i < branch.terms.size(); i++) {
      TermPositions term = branch.terms.get(i);
      if (term == null) {
        continue;
      }
      int offset = firstOffset + i;
      long minPosition = start + offset;
      for (Occurrence used : occurrences) {
        if (used.term.equals(term)) {
          minPosition = Math.max(minPosition, used.position + 1L);
        }
      }
      int position = term.findPosition(docID(), minPosition);
      if (position < 0) {
        return false;
      }
      long excess = position - (start + offset + maxWidth);
      if (excess > 0) {
        minStartIncrement = Math.min(minStartIncrement, excess);
        return false;
      }
      occurrences.add(new Occurrence(term, position, offset));
    }
    return true;
  }

  /** The documents that have every term of some phrase. */
  private final class Candidates extends DocIdSetIterator {
    private int doc = -1;

    @Override
    public int docID() {
      return doc;
    }

    @Override
    public int nextDoc() throws IOException {
      return advance(doc + 1);
    }

    @Override
    public int advance(int target) throws IOException {
      int minDoc = target;
      do {
        doc = minDoc;
        minDoc = computeMinDoc();
      } while (minDoc != doc);
      return doc;
    }

    /** Returns a lower bound of the first candidate from {@link #doc} on. */
    private int computeMinDoc() throws IOException {
      cancellation.countSteps(lastSectionIndexByTerm.size());
      int remainderDoc = NO_MORE_DOCS;
      for (List<Branch> branches : sections.reversed()) {
        int sectionDoc = NO_MORE_DOCS;
        for (Branch branch : branches) {
          int branchDoc = branch.isFinal ? doc : remainderDoc;
          for (TermPositions term : branch.terms) {
            if (term != null && branchDoc != NO_MORE_DOCS) {
              branchDoc = Math.max(branchDoc, term.advanceToDoc(doc));
            }
          }
          sectionDoc = Math.min(sectionDoc, branchDoc);
        }
        remainderDoc = sectionDoc;
      }
      return remainderDoc;
    }

    @Override
    public long cost() {
      return lastSectionIndexByTerm.keySet().stream().mapToLong(TermPositions::getDocCount).sum()
          / sections.size();
    }
  }
}
