package wulan.engine.column;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.tail.ArrayLeaf;
import wulan.engine.store.tail.SortedDocs;

/** Postings of the mutable tail segment, read in place: they change too often to be cached. */
final class SharedPostings extends TermPostings {
  private final ArrayLeaf.Postings postings;
  private final byte @Nullable [] norms;

  SharedPostings(ArrayLeaf.Postings postings, byte @Nullable [] norms) {
    this.postings = postings;
    this.norms = norms;
  }

  @Override
  public int getDocFreq() {
    return postings.getCount();
  }

  /** Finding the exact maximum would cost as much as scoring the few matches. */
  @Override
  public float computeMaxScore(FieldStatistics statistics, float weight) {
    return weight;
  }

  @Override
  public void retainIn(long[] docs, int wordCount) {
    long[] docSet = postings.docSet();
    if (docSet == null) {
      retainListed(
          docs, wordCount, postings.entries(), postings.start(), postings.end(), postings.stride());
    } else {
      int length = Math.min(wordCount, docSet.length);
      DocBits.intersectSets(docs, docSet, length);
      Arrays.fill(docs, length, wordCount, 0);
    }
  }

  @Override
  public void addTo(long[] docs, int wordCount) {
    if (postings.docSet() != null) {
      DocBits.unionSets(docs, postings.docSet(), Math.min(wordCount, postings.docSet().length));
      return;
    }
    int[] entries = postings.entries();
    for (int index = postings.start(); index < postings.end(); index += postings.stride()) {
      DocBits.addDoc(docs, entries[index]);
    }
  }

  @Override
  public void computeScores(
      FieldStatistics statistics,
      float weight,
      int[] docs,
      int count,
      float[] scores,
      float noMatch) {
    int[] entries = postings.entries();
    int index = postings.start();
    for (int i = 0; i < count; i++) {
      index = SortedDocs.findIndex(entries, index, postings.end(), postings.stride(), docs[i]);
      scores[i] =
          index < postings.end() && entries[index] == docs[i]
              ? statistics.computeScore(
                  weight,
                  toImpact(postings.getFrequency(index), norms == null ? 1 : norms[docs[i]]))
              : noMatch;
    }
  }
}
