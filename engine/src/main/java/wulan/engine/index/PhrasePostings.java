package wulan.engine.index;

import java.util.List;

/**
 * The documents of one segment in which terms occur at given distances. A document's frequency is
 * the number of occurrences of the first term that start the phrase, as in Lucene. The document
 * frequency and the first and last document are only bounds, and there can be no match.
 */
public final class PhrasePostings extends ConjunctionPostings {
  private final List<Postings> terms;
  private final int[] positions;
  private final Postings approximation;

  /**
   * {@code terms} have positions, and are in the order of their {@code positions} in the phrase.
   *
   * @param hasDistinctPositions whether no term is indexed twice at one position. Otherwise the
   *     phrase can be more frequent than any term but the first.
   */
  public PhrasePostings(List<Postings> terms, int[] positions, boolean hasDistinctPositions) {
    super(terms, hasDistinctPositions);
    this.terms = terms;
    this.positions = positions;
    approximation = new ConjunctionPostings(terms, hasDistinctPositions);
  }

  @Override
  public Postings getApproximation() {
    return approximation;
  }

  @Override
  public void retainIn(DocSet docs) {
    super.retainIn(docs);
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    long[] words = docs.getShrinkableWords();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
      readFrequencies(cursor.docs, count, batch.integers);
      for (int i = 0; i < count; i++) {
        words[cursor.docs[i] >> DocSet.BLOCK_SHIFT] ^=
            (1L - DocSet.countIfNonZero(batch.integers[i])) << cursor.docs[i];
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  /** Takes at most {@link DocCursor#BATCH_SIZE} documents. */
  @Override
  public void readFrequencies(int[] docs, int count, int[] frequencies) {
    Workspace workspace = Workspace.getCurrent();
    for (int start = 0; start < count; ) {
      PositionBatch candidates = workspace.firstPositions;
      PositionBatch other = workspace.otherPositions;
      int end = terms.getFirst().readPositions(docs, start, count, candidates);
      for (int term = 1; term < terms.size(); term++) {
        end = terms.get(term).readPositions(docs, start, end, other);
        for (int i = start; i < end; i++) {
          candidates.retainFollowed(i, other, positions[term] - positions[0]);
        }
      }
      for (; start < end; start++) {
        frequencies[start] = candidates.counts[start];
      }
    }
  }
}
