package wulan.api.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A position in the order of hits, after which a page starts.
 *
 * @param sortValues one value for each sort key, or the score if there is no sort. With fewer
 *     values, the position is before or after all hits that tie on those leading keys
 * @param shardOrdinal with {@code seqNo}, the position among the hits that tie on every key
 */
public record SearchAfter(List<@Nullable Object> sortValues, int shardOrdinal, long seqNo) {
  /** Returns the position after all hits with these values. */
  public static SearchAfter ofValues(List<@Nullable Object> sortValues) {
    return new SearchAfter(sortValues, Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  /**
   * As {@link #ofValues}, but no number is rounded to the precision of a floating-point field. No
   * shard has either of the two highest ordinals, so both rank after all hits that tie.
   */
  public static SearchAfter ofExactValues(List<@Nullable Object> sortValues) {
    return new SearchAfter(sortValues, Integer.MAX_VALUE - 1, Long.MAX_VALUE);
  }

  /** Returns the position before all hits with these values. */
  public static SearchAfter beforeValues(List<@Nullable Object> sortValues) {
    return new SearchAfter(sortValues, -1, -1);
  }

  /** Returns the position directly after {@code hit}. */
  public static SearchAfter ofHit(Hit hit) {
    return new SearchAfter(
        hit.sortValues().isEmpty() ? List.of(hit.score()) : hit.sortValues(),
        hit.shardOrdinal(),
        hit.seqNo());
  }

  /** Returns the highest sequence number that is skipped among the tied hits of a shard. */
  public long getLastSkippedSeqNo(int ordinal) {
    if (ordinal == shardOrdinal) {
      return seqNo;
    }
    return ordinal < shardOrdinal ? Long.MAX_VALUE : -1;
  }

  /** Returns whether the values are those of a {@link Hit}, and have not passed through JSON. */
  public boolean isFromHit() {
    return seqNo != Long.MAX_VALUE;
  }

  /** Returns whether a number stands for the nearest value of a floating-point field. */
  public boolean allowsRounding() {
    return shardOrdinal == Integer.MAX_VALUE;
  }

  public SearchAfter withValues(List<@Nullable Object> newValues) {
    return new SearchAfter(newValues, shardOrdinal, seqNo);
  }
}
