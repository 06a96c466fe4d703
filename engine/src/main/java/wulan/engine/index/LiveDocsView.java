package wulan.engine.index;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The live documents of a segment at one point in time, as an earlier copy of its deleted documents
 * and the deletions since. The bit set is created on first use, so a refresh that no search of the
 * segment follows copies nothing. Thread-safe.
 */
public final class LiveDocsView {
  /**
   * The deleted documents at a {@code position} of the segment's {@link DeletionLog}.
   *
   * @param deletedDocs never modified; it can be shorter or longer than the segment
   */
  public record Base(FixedBitSet deletedDocs, int position) {
    public static final Base EMPTY = new Base(new FixedBitSet(0), 0);
  }

  private final Base base;
  private final DeletionLog.@Nullable View deletions;
  private final int docCount;
  private volatile @Nullable FixedBitSet bits;

  /** {@code deletions} covers the position of {@code base}. */
  public LiveDocsView(Base base, DeletionLog.View deletions, int docCount) {
    this.base = base;
    this.deletions = deletions;
    this.docCount = docCount;
  }

  /** Wraps a part of the live documents, which is not modified afterwards. */
  public LiveDocsView(FixedBitSet docs) {
    base = Base.EMPTY;
    deletions = null;
    docCount = docs.length();
    bits = docs;
  }

  /** See {@link LiveDocuments#deletions}. */
  public DeletionLog.@Nullable View findDeletions() {
    return deletions;
  }

  /** The caller does not modify the result. */
  public FixedBitSet getBits() {
    FixedBitSet result = bits;
    if (result == null) {
      DeletionLog.View log = requireNonNull(deletions);
      long[] words = Arrays.copyOf(base.deletedDocs().getBits(), FixedBitSet.bits2words(docCount));
      result = new FixedBitSet(words, docCount);
      result.flip(0, docCount);
      for (int position = base.position(); position < log.end(); position++) {
        result.clear(log.getDoc(position));
      }
      bits = result;
    }
    return result;
  }

  /** Tests one document without creating the bit set, in time linear in the recent deletions. */
  public boolean containsDoc(int doc) {
    FixedBitSet created = bits;
    if (created != null) {
      return created.get(doc);
    }
    DeletionLog.View log = requireNonNull(deletions);
    for (int position = base.position(); position < log.end(); position++) {
      if (log.getDoc(position) == doc) {
        return false;
      }
    }
    return doc >= base.deletedDocs().length() || !base.deletedDocs().get(doc);
  }
}
