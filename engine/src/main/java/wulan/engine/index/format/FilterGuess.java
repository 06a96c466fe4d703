package wulan.engine.index.format;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Terms;
import wulan.engine.index.SegmentIndex;

/** Estimates the {@link FilterStatistics#getShares} of documents that nobody has searched yet. */
public final class FilterGuess {
  private static final float SHARE = 0.25f;

  /** A keyword field with fewer documents for each term is taken for an identifier. */
  private static final int MIN_DOCS_PER_TERM = 4;

  private FilterGuess() {}

  /** Returns equal shares for the points of {@code sample}, and its keywords that repeat. */
  public static Map<String, Float> guessShares(SegmentIndex sample, Predicate<String> isPointField)
      throws IOException {
    Map<String, Float> shares = new TreeMap<>();
    for (FieldInfo info : sample.getFieldInfos()) {
      Terms terms =
          info.getDocValuesType() == DocValuesType.SORTED_SET ? sample.findTerms(info.name) : null;
      if (terms == null
          ? isPointField.test(info.name)
          : terms.size() > 1 && terms.size() * MIN_DOCS_PER_TERM <= terms.getDocCount()) {
        shares.put(info.name, SHARE);
      }
    }
    return shares;
  }
}
