package wulan.engine.index.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;

/** Visits the distinct terms of a few ascending iterators in order. Used by one thread. */
final class TermMerger {
  private final List<? extends BytesRefIterator> inputs;
  private final @Nullable BytesRef[] heads;
  private final boolean[] atTerm;

  TermMerger(List<? extends BytesRefIterator> inputs) {
    this.inputs = inputs;
    heads = new BytesRef[inputs.size()];
    atTerm = new boolean[inputs.size()];
    Arrays.fill(atTerm, true);
  }

  /** Returns the next term, which is valid until the next call, or null at the end. */
  @Nullable BytesRef advanceTerm() throws IOException {
    BytesRef lowest = null;
    for (int input = 0; input < heads.length; input++) {
      if (atTerm[input]) {
        heads[input] = inputs.get(input).next();
      }
      BytesRef head = heads[input];
      int order = head == null ? 1 : lowest == null ? -1 : head.compareTo(lowest);
      if (order < 0) {
        lowest = head;
        Arrays.fill(atTerm, 0, input, false);
      }
      atTerm[input] = order <= 0;
    }
    return lowest;
  }

  /** Returns whether the iterator with the index {@code input} is at the current term. */
  boolean hasTerm(int input) {
    return atTerm[input];
  }
}
