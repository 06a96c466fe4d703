package wulan.engine.index;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Distinct terms in ascending order. A term's <em>ordinal</em> is its index. Immutable. */
public interface TermTable {
  int getTermCount();

  /** Returns a term, which is valid until {@code buffer} is used again and must not be modified. */
  BytesRef readTerm(int ordinal, BytesRefBuilder buffer);

  /** Returns the ordinal of {@code term}, or {@code -1 - insertionPoint}. */
  default int searchTerm(BytesRef term) {
    return searchTerm(term, 0, getTermCount());
  }

  /** As {@link #searchTerm(BytesRef)}, among the ordinals {@code [from, to)}. */
  default int searchTerm(BytesRef term, int from, int to) {
    BytesRefBuilder buffer = new BytesRefBuilder();
    int low = from;
    int high = to - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int comparison = readTerm(middle, buffer).compareTo(term);
      if (comparison == 0) {
        return middle;
      } else if (comparison < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1 - low;
  }
}
