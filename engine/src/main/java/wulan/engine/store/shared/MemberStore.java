package wulan.engine.store.shared;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;

/** What a shared index needs of a shard's store. Thread-safe. */
public interface MemberStore {
  /**
   * The content of a store at one point in time.
   *
   * @param seqNo the last operation that {@code views} include
   * @param snapshot has the same documents as {@code views}; null if some are not yet visible
   */
  record ShardState(
      SegmentList segments, List<SegmentView> views, long seqNo, @Nullable ShardSnapshot snapshot) {
    long countLiveWrites() {
      long writeCount = 0;
      for (SegmentView view : views) {
        writeCount += view.getLiveWriteCount();
      }
      return writeCount;
    }
  }

  /**
   * Passes every applied operation to {@code reader} while no further one is applied. Does nothing
   * if the store is not open, or is catching up.
   */
  void readState(IOConsumer<ShardState> reader) throws IOException;

  /** Returns the number of documents, deleted ones included. Never blocks. */
  int getMaxDoc();

  /** Returns the last applied operation. Never blocks. */
  long getSeqNo();

  OrderGoal createOrderGoal();

  /** See {@link ShardFeed#recordOwnSearch}. Never blocks. */
  boolean recordOwnSearch();

  /** Removes the shard's own index from the block cache, unless searches have read it recently. */
  void evictUnsearchedIndex();
}
