package wulan.engine.index;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents that have all of some terms, with the lowest frequency of the <em>bounding</em>
 * ones and the bounds of the rarest of those. The document frequency and the first and last
 * document are only bounds, and there can be no match.
 */
sealed class ConjunctionPostings implements Postings permits PhrasePostings {
  private final Postings[] rarestFirst;

  /** The bounding terms, the rarest first. */
  private final Postings[] boundingTerms;

  /** Unless {@code boundsByAllTerms}, the first of {@code terms} is the only bounding one. */
  ConjunctionPostings(List<Postings> terms, boolean boundsByAllTerms) {
    rarestFirst = terms.toArray(new Postings[0]);
    Arrays.sort(rarestFirst, Comparator.comparingInt(Postings::getDocFreq));
    boundingTerms = boundsByAllTerms ? rarestFirst : new Postings[] {terms.getFirst()};
  }

  @Override
  public final int getDocFreq() {
    return rarestFirst[0].getDocFreq();
  }

  @Override
  public final int getFirstDoc() {
    return rarestFirst[0].getFirstDoc();
  }

  @Override
  public final int getLastDoc() {
    return rarestFirst[0].getLastDoc();
  }

  @Override
  public void retainIn(DocSet docs) {
    for (Postings term : rarestFirst) {
      term.retainIn(docs);
      if (docs.listBlocks() == 0) {
        return;
      }
    }
  }

  @Override
  public final void addTo(DocSet docs) {
    DocSet matches = Workspace.getCurrent().acquireEmptySet(docs);
    rarestFirst[0].addTo(matches);
    retainIn(matches);
    docs.unionSet(matches);
    Workspace.getCurrent().returnSet(matches);
  }

  /**
   * Takes at most {@link DocCursor#BATCH_SIZE} documents. One that lacks a term can get more than
   * 0.
   */
  @Override
  public void readFrequencies(int[] docs, int count, int[] frequencies) {
    boundingTerms[0].readFrequencies(docs, count, frequencies);
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    for (int term = 1; term < boundingTerms.length; term++) {
      // Each further term is read only where it can lower a frequency above 1.
      int repeatedCount = 0;
      for (int i = 0; i < count; i++) {
        batch.indexes[repeatedCount] = i;
        batch.cursor.docs[repeatedCount] = docs[i];
        repeatedCount += (1 - frequencies[i]) >>> 31;
      }
      boundingTerms[term].readFrequencies(batch.cursor.docs, repeatedCount, batch.integers);
      for (int i = 0; i < repeatedCount; i++) {
        frequencies[batch.indexes[i]] = Math.min(frequencies[batch.indexes[i]], batch.integers[i]);
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  @Override
  public final int[] getBestImpacts() {
    return boundingTerms[0].getBestImpacts();
  }

  /** The tier can have documents that lack the other terms. */
  @Override
  public final @Nullable TopTier findTopTier() {
    return boundingTerms[0].findTopTier();
  }
}
