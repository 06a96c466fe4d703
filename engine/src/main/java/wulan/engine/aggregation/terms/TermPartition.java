package wulan.engine.aggregation.terms;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import wulan.api.aggregation.DistinctCounter;

/** One of {@code count} disjoint sets of a field's values, by their hashes. */
public record TermPartition(int index, int count) {
  public static final TermPartition ALL = new TermPartition(0, 1);

  /** Differs from the seed of {@link TermPredicate}, so that a client's partition is split too. */
  private static final int HASH_SEED = 0x5bd1e995;

  public boolean isPartial() {
    return count > 1;
  }

  boolean containsTerm(BytesRef term) {
    return !isPartial()
        || Math.floorMod(StringHelper.murmurhash3_x86_32(term, HASH_SEED), count) == index;
  }

  public boolean containsNumber(long value) {
    return !isPartial() || Math.floorMod(DistinctCounter.hashLong(value), count) == index;
  }
}
