package wulan.replication;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.state.IndexMetadata;

/**
 * The searchable data of one shard copy. It receives only committed operations and is never rolled
 * back. Every method blocks, so it runs in a {@code BlockingExecutor}. {@link #applyOperations} and
 * {@link #refreshReader} are called one at a time; so are {@link #commitStore} and {@link
 * #forceMerge}, which can overlap the former; all other methods are thread-safe. An {@link
 * IOException} fails the copy, unless it is a {@link CorruptRecordException}.
 */
public interface ShardStore extends Closeable {
  /**
   * A durable commit.
   *
   * @param seqNo every operation up to here is included, and none after it; -1 for an empty store
   * @param metadata the bytes given to {@link #commitStore}; empty before the first commit
   */
  record Commit(long seqNo, byte[] metadata) {}

  /** An immutable file of a commit. Files that are equal in all components have equal content. */
  record StoreFile(String name, long length, long checksum) {}

  /** A commit whose files are kept until it is closed. */
  interface PinnedCommit extends Closeable {

    List<StoreFile> listFiles();

    byte[] readFile(String name, long offset, int length) throws IOException;
  }

  /** Live top-level documents, deleted documents not yet merged away, and bytes on disk. */
  record Stats(long documentCount, long deletedCount, long sizeBytes) {}

  /**
   * A failure or a corruption that the store has found.
   *
   * @param fatal false if the store still answers correctly whatever it does not refuse
   */
  record Fault(String description, boolean fatal) {}

  /** Returns the document or its tombstone as of all applied operations, refreshed or not. */
  @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException;

  /**
   * Applies the next contiguous operations; several edits of one ID may be coalesced. The mapping
   * of {@code index} is at or past each operation's {@code mappingVersion}.
   */
  void applyOperations(IndexMetadata index, List<Operation> operations) throws IOException;

  /** Makes every applied operation visible to searches that start after this returns. */
  void refreshReader() throws IOException;

  /**
   * Returns whether the store holds so much in memory that it should be committed. Never blocks.
   */
  boolean isCommitDue();

  /** Makes durable at least every operation applied before this call, without refreshing. */
  Commit commitStore(byte[] metadata) throws IOException;

  Commit getLastCommit();

  /** First rewrites the files that are known to fail their checksums. */
  PinnedCommit pinLastCommit() throws IOException;

  /** Reads a file of the last commit. Corruption is repaired, or becomes a {@link Fault}. */
  void verifyFile(String name) throws IOException;

  /** Returns what any thread, also a search or a merge, has found wrong. Never blocks. */
  @Nullable Fault findFault();

  /** Merges down to at most {@code maxSegmentCount} segments and drops deleted documents. */
  void forceMerge(int maxSegmentCount) throws IOException;

  Stats getStats() throws IOException;

  /** Closes without committing. Searches in progress finish on their readers. */
  @Override
  void close() throws IOException;
}
