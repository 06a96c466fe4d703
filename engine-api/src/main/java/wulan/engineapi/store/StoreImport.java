package wulan.engineapi.store;

import java.io.Closeable;
import java.io.IOException;

/**
 * Builds a closed store from the parts of a {@link StoreExport}, which the caller has verified.
 * Closing it before {@link #installStore} discards them. Methods block, and one thread at a time
 * calls them.
 */
public interface StoreImport extends Closeable {
  /** Appends to {@code file}. All bytes of one file arrive before those of the next. */
  void writeFile(StoreFile file, byte[] bytes, int length) throws IOException;

  /** Stores a value. The values of one group arrive consecutively, in any order. */
  void writeValue(StoreExport.Value value, byte[] bytes, int offset) throws IOException;

  /** Atomically and durably makes what has been written the shard's store. */
  void installStore() throws IOException;
}
