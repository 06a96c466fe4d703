package wulan.engineapi.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/** The shard stores on one node's disk, at most one for each shard. Every method blocks. */
public interface ShardStoreProvider {
  /** Receives the files of another copy's commit. The shard's store is closed meanwhile. */
  interface FileReceiver extends Closeable {
    /**
     * Returns how many leading bytes of {@code file} are present and intact, from this or an
     * earlier copy. They are whole blocks, or the whole file.
     */
    long getReceivedLength(StoreFile file) throws IOException;

    /**
     * Verifies {@code blocks}, from index 0 to the limit, and durably appends them to {@code file}.
     * They end with a block or with the file. If one is corrupt, it writes nothing and throws
     * {@link wulan.runtime.disk.CorruptDataException}.
     */
    void writeChunk(StoreFile file, long offset, ByteBuffer blocks) throws IOException;

    /** Atomically and durably makes the commit that consists of {@code files} the shard's store. */
    void installCommit(List<StoreFile> files) throws IOException;
  }

  /** The last commit of a closed store, and the bytes that its files occupy. */
  record StoreSummary(ShardStore.Commit commit, long sizeBytes) {}

  /** Returns the shards that have files on disk, in ascending order. */
  List<ShardId> listShards() throws IOException;

  /**
   * Opens the last commit, visible to searches, or durably creates an empty store if there is none.
   * Throws {@link wulan.runtime.disk.CorruptDataException} if its files are damaged.
   */
  ShardStore openStore(ShardId shardId, IndexMetadata index) throws IOException;

  /**
   * Describes a closed store without opening it, or returns null if it has no commit. Throws {@link
   * wulan.runtime.disk.CorruptDataException} if the commit is unreadable.
   */
  @Nullable StoreSummary describeStore(ShardId shardId) throws IOException;

  /**
   * Returns the write {@code seqNo} of the document {@code id} with its whole source, or null if no
   * file has it intact. The store can be open, closed, damaged or in a recovery.
   */
  @Nullable Operation findIntactDocument(ShardId shardId, String id, long seqNo) throws IOException;

  FileReceiver openFileReceiver(ShardId shardId) throws IOException;

  /** Starts to replace a closed store by one from a snapshot. */
  StoreImport openImport(ShardId shardId) throws IOException;

  /**
   * Deletes what file receivers have stored but not installed, except for {@code retainedFiles}.
   * The shard has no open receiver, but its store can be open.
   */
  void deleteReceivedFiles(ShardId shardId, List<StoreFile> retainedFiles) throws IOException;

  /** Durably deletes the files of a closed store. */
  void deleteStore(ShardId shardId) throws IOException;
}
