package wulan.engine.index;

import java.util.Arrays;
import java.util.List;

/**
 * The documents that have any of some terms of one field, with the sum of their frequencies, as
 * Lucene scores synonyms. The document frequency is only an upper bound.
 */
public final class UnionPostings implements Postings {
  private final List<Postings> terms;
  private final int docFreq;
  private final int firstDoc;
  private final int lastDoc;

  /** {@code terms} is not empty. */
  public UnionPostings(List<Postings> terms) {
    this.terms = terms;
    long docFreqSum = 0;
    int first = Integer.MAX_VALUE;
    int last = 0;
    for (Postings term : terms) {
      docFreqSum += term.getDocFreq();
      first = Math.min(first, term.getFirstDoc());
      last = Math.max(last, term.getLastDoc());
    }
    docFreq = (int) Math.min(docFreqSum, last - first + 1L);
    firstDoc = first;
    lastDoc = last;
  }

  @Override
  public int getDocFreq() {
    return docFreq;
  }

  @Override
  public int getFirstDoc() {
    return firstDoc;
  }

  @Override
  public int getLastDoc() {
    return lastDoc;
  }

  @Override
  public void retainIn(DocSet docs) {
    docs.retainRange(firstDoc, lastDoc);
    DocSet members = Workspace.getCurrent().acquireEmptySet(docs);
    addTo(members);
    docs.intersectSet(members);
    Workspace.getCurrent().returnSet(members);
  }

  @Override
  public void addTo(DocSet docs) {
    for (Postings term : terms) {
      Cancellation.getCurrent().countSteps(1 + docs.getEnd() - docs.getStart());
      term.addTo(docs);
    }
  }

  @Override
  public void readFrequencies(int[] docs, int count, int[] frequencies) {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    Arrays.fill(frequencies, 0, count, 0);
    for (Postings term : terms) {
      term.readFrequencies(docs, count, batch.integers);
      for (int i = 0; i < count; i++) {
        frequencies[i] += batch.integers[i];
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  /**
   * A document of some length can have each term as often as the term's impacts allow up to that
   * length.
   */
  @Override
  public int[] getBestImpacts() {
    List<int[]> impactsByTerm = terms.stream().map(Postings::getBestImpacts).toList();
    Impacts sums = new Impacts();
    for (int[] impacts : impactsByTerm) {
      for (int impact : impacts) {
        int norm = Impacts.getNorm(impact);
        long frequency = 0;
        for (int[] others : impactsByTerm) {
          frequency += findMaxFrequency(others, norm);
        }
        sums.addPosting((int) Math.min(frequency, Impacts.MAX_FREQUENCY), norm);
      }
    }
    return sums.removeBestImpacts();
  }

  private static int findMaxFrequency(int[] impacts, int maxNorm) {
    int frequency = 0;
    for (int impact : impacts) {
      frequency =
          Impacts.getNorm(impact) <= maxNorm
              ? Math.max(frequency, Impacts.getFrequency(impact))
              : frequency;
    }
    return frequency;
  }
}
