package wulan.api.page;

import static wulan.api.aggregation.DistinctCounter.hashLong;

import org.jspecify.annotations.Nullable;
import wulan.api.search.GroupCounts;
import wulan.runtime.ShardId;

/** The hashes by which a {@link PageCursor} names hits. Clients keep them, so they never change. */
public final class HitHashes {
  static final int DOCUMENT_HASH_BITS = 60;

  private HitHashes() {}

  /** Returns a positive hash of {@link #DOCUMENT_HASH_BITS} bits, which an edit does not change. */
  public static long hashDocument(ShardId shard, String id) {
    long hash = hashText(hashLong(shard.index().value()) + shard.number(), id);
    return Math.max(1, hash >>> (Long.SIZE - DOCUMENT_HASH_BITS));
  }

  /** Returns 0 for a hit without a collapse key. */
  static long hashGroup(@Nullable Object collapseKey) {
    return collapseKey == null
        ? 0
        : hashText(1, String.valueOf(GroupCounts.normalizeKey(collapseKey)));
  }

  private static long hashText(long seed, String text) {
    long hash = hashLong(seed);
    for (int i = 0; i < text.length(); i++) {
      hash = hashLong(hash + text.charAt(i));
    }
    return hash;
  }
}
