package wulan.engine.store.segment;

import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets one flush, merge or scan of the process hold a large head at a time. A head can have an
 * eighth of the heap, and recompressing it takes several copies. One thread uses an instance.
 */
public final class LargeHeadLock implements AutoCloseable {
  private static final int MIN_LARGE_BYTES = 1 << 20;
  private static final ReentrantLock LOCK = new ReentrantLock(true);

  private boolean locked;

  /** Reads a record with its head. If that is large, it holds the lock until {@link #close}. */
  public StoredRecord readRecord(Segment segment, Segment.RecordReader reader, int record)
      throws IOException {
    lockIfLarge(segment instanceof DiskSegment file ? file.getRecordLength(record) : 0);
    StoredRecord stored = reader.readRecord(record, true);
    lockIfLarge(stored.getHeadLength());
    return stored;
  }

  @Override
  public void close() {
    if (locked) {
      locked = false;
      LOCK.unlock();
    }
  }

  private void lockIfLarge(int byteCount) {
    if (byteCount >= MIN_LARGE_BYTES && !locked) {
      LOCK.lock();
      locked = true;
    }
  }
}
