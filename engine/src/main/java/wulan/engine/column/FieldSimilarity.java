package wulan.engine.column;

import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.BooleanSimilarity;
import org.apache.lucene.search.similarities.Similarity;

/**
 * How the terms of one field score: by BM25 with {@code k1} and {@code b}, or, if {@code constant},
 * by their boost alone.
 */
public record FieldSimilarity(float k1, float b, boolean constant) {
  public static final FieldSimilarity BM25 = new FieldSimilarity(1.2f, 0.75f, false);

  /** With a {@code k1} of 0, neither the frequency nor the length changes a score. */
  public static final FieldSimilarity BOOLEAN = new FieldSimilarity(0, 0, true);

  public Similarity toLuceneSimilarity() {
    return constant ? new BooleanSimilarity() : new BM25Similarity(k1, b);
  }
}
