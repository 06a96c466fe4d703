package wulan.engine.store.shared;

import java.util.Set;
import wulan.api.search.SortKey;
import wulan.engine.store.MetaFields;

/** How the fields of a shared index differ from those of its shards. */
final class SharedFields {
  /** The position of a document's shard among the members, which is below {@link #SLOT_COUNT}. */
  static final String SLOT = ".slot";

  /** A slot is one byte of a column. */
  static final int SLOT_COUNT = 256;

  static final long MAX_SEQ_NO = (1L << SortKey.ShardDoc.SEQ_NO_BITS) - 1;

  /** These have a distinct value in each document, which is expensive to merge, or are internal. */
  private static final Set<String> OMITTED_FIELDS =
      Set.of(
          MetaFields.ID,
          MetaFields.SEQ_NO,
          MetaFields.VERSION,
          MetaFields.VERSION_DISTANCE,
          MetaFields.DEFECTS,
          MetaFields.UNINDEXED_PATHS);

  private SharedFields() {}

  /** Returns whether only a shard's own index has {@code field}. */
  static boolean isOmitted(String field) {
    return OMITTED_FIELDS.contains(field);
  }

  /**
   * Returns the value of {@link MetaFields#SHARED_KEY}. {@code seqNo} is -1 to {@link #MAX_SEQ_NO}.
   */
  static long createKey(int shardNumber, long seqNo) {
    return ((long) shardNumber << SortKey.ShardDoc.SEQ_NO_BITS) + seqNo;
  }

  static int getShardNumber(long key) {
    return (int) (key >>> SortKey.ShardDoc.SEQ_NO_BITS);
  }

  static long getSeqNo(long key) {
    return key & MAX_SEQ_NO;
  }
}
