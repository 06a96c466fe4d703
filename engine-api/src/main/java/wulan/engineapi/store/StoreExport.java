package wulan.engineapi.store;

import java.io.IOException;
import java.util.List;
import wulan.engineapi.source.ValueDigest;

/**
 * A commit of a store, as its files without the large values, and each live large value by itself.
 * Copies of a shard store the same values in different files, so only this form lets a snapshot
 * reuse the values of one that another copy has written. Methods block, and one thread at a time
 * calls them.
 */
public interface StoreExport extends ShardStore.PinnedCommit {
  /**
   * A large value.
   *
   * @param id how the files refer to it
   * @param length the size of its stored bytes, which can be compressed
   * @param digest identifies its content in every copy
   */
  record Value(long id, int length, ValueDigest digest) {
    /** Returns its group; see {@link StoreImport#writeValue}. */
    public int getGroup() {
      return (int) (id >>> Integer.SIZE);
    }
  }

  ShardStore.Commit getCommit();

  /** Returns the first {@code maxCount} values from {@code minId} on, in ascending order of ID. */
  List<Value> listValues(long minId, int maxCount) throws IOException;

  /** Copies the verified stored bytes of {@code value} to {@code target} at {@code offset}. */
  void readValue(Value value, byte[] target, int offset) throws IOException;
}
