package wulan.engineapi.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.source.ValueSelector;
import wulan.runtime.network.ByteChunk;
import wulan.state.index.IndexMetadata;

/**
 * The searchable data of one shard copy. It receives only committed operations and is never rolled
 * back. Every method blocks, so it runs in a {@code BlockingExecutor}. {@link #applyOperations} and
 * {@link #refreshReader} are called one at a time; so is {@link #commitStore}, and so is {@link
 * #forceMerge}, but these three kinds of call can overlap; all other methods are thread-safe.
 *
 * <p>The type of an exception decides what happens to the copy:
 *
 * <ul>
 *   <li>{@link StoreRefusedException}: the store is intact, and only the request fails.
 *   <li>{@link CorruptRecordException}: one document is corrupt, and only the request fails.
 *   <li>{@link wulan.runtime.disk.CorruptDataException}: stored bytes are wrong. The copy fails,
 *       and is rebuilt from another one.
 *   <li>{@link ReadFailedException}: the copy fails if another one is active, and keeps its files.
 *       It is rebuilt only if the error persists. No other failure discards files.
 *   <li>Any other {@link IOException} is transient. The copy fails, and its store is opened again.
 * </ul>
 */
public interface ShardStore extends Closeable {
  /**
   * A durable commit.
   *
   * @param seqNo every operation up to here is included, and none after it; -1 for an empty store
   * @param metadata the bytes given to {@link #commitStore}; empty before the first commit
   */
  record Commit(long seqNo, byte[] metadata) {}

  /** A commit whose files are kept until it is closed. */
  interface PinnedCommit extends Closeable {

    List<StoreFile> listFiles();

    /**
     * Returns up to {@code maxLength} verified bytes of a file, which the caller owns. The range
     * starts at a block of {@link StoreFile}, and ends with a block or with the file. After a
     * failure, {@link #verifyFile} finds out whether the store is corrupt. Thread-safe.
     */
    ByteChunk readFile(String name, long offset, int maxLength) throws IOException;
  }

  /** Live top-level documents, deleted documents not yet merged away, and bytes on disk. */
  record Stats(long documentCount, long deletedCount, long sizeBytes) {}

  /** A failure or a corruption that the store has found. */
  record Fault(String description, Kind kind) {
    /** The consequence of a fault for the store and its files. */
    public enum Kind {
      /** The store has closed itself, but its last commit is intact. */
      TRANSIENT,
      /** The store has closed itself, because stored bytes are wrong. */
      CORRUPT,
      /** The store has closed itself, because a read has failed. */
      UNREADABLE,
      /** Some documents are corrupt. Every response that the store does give is correct. */
      CORRUPT_RECORDS,
      /** Like {@link #CORRUPT_RECORDS}, after a failed read, until a retry of it succeeds. */
      UNREADABLE_RECORDS;

      /** Returns whether the store still serves its other documents. */
      public boolean isPartial() {
        return this == CORRUPT_RECORDS || this == UNREADABLE_RECORDS;
      }
    }
  }

  /**
   * The changes of a store after one sequence number: the latest version or the tombstone of each
   * ID that has been written since. Later writes and merges do not affect it. One thread at a time
   * uses it.
   */
  interface OperationReader extends Closeable {
    /** Returns the sequence number that the store had applied when the reader was opened. */
    long getLastSeqNo();

    /** Returns the sequence number above which the store had dropped no tombstone, or -1. */
    long getDroppedSeqNo();

    /**
     * Returns the next operations in ascending order of sequence number, or an empty list after the
     * last one. The list ends with the operation that makes it reach {@code maxBytes}.
     *
     * @throws StoreRefusedException if a document is too large for a catch-up, which then needs
     *     files
     */
    List<Operation> readOperations(int maxBytes) throws IOException;
  }

  /** Keeps tombstones in a store, so that {@link #openOperations} can supply them. */
  interface RetentionLease {
    /** Ends the lease. Never blocks, and does nothing after the first call or on a closed store. */
    void releaseLease();
  }

  /** Returns the document or its tombstone as of all applied operations, refreshed or not. */
  @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException;

  /**
   * Like {@link #getDocument} without the source, for a write that replaces the document. If the
   * record of {@code id} is lost, or is corrupt on a sole copy, the result comes from the index.
   */
  default @Nullable StoredDocument findReplacedVersion(String id) throws IOException {
    return getDocument(id, false);
  }

  /**
   * Returns an upper bound on {@link Operation#elapsedMillis} of the corrupt tombstone of {@code
   * id}, or {@code Long.MAX_VALUE} if the corrupt record of {@code id} is a write.
   */
  default long findMaxDeleteMillis(String id) throws IOException {
    return Long.MAX_VALUE;
  }

  /**
   * Like {@link #getDocument}, but returns the operation that wrote the document, with at least the
   * large values that {@code selector} selects. The next operation of {@code id} can omit the
   * values that this one omits.
   */
  @Nullable Operation readOperation(String id, ValueSelector selector) throws IOException;

  /**
   * Returns whether the store has large values, whose reads mostly miss every cache. Never blocks.
   */
  default boolean hasLargeValues() {
    return false;
  }

  /**
   * Applies the next contiguous operations; several edits of one ID may be coalesced. The mapping
   * of {@code index} is at or past each operation's {@code mappingVersion}.
   */
  void applyOperations(IndexMetadata index, List<Operation> operations) throws IOException;

  /**
   * Sets whether the shard has no other in-sync copy, online or not; initially it has one. Only a
   * sole copy may apply a patch whose omitted values are lost with a corrupt record. Never blocks.
   */
  default void setSoleCopy(boolean soleCopy) {}

  /** Makes every applied operation visible to searches that start after this returns. */
  void refreshReader() throws IOException;

  /**
   * Returns whether a commit would sync many appended bytes, or delete many that merges have
   * replaced, even if no operation has been applied since the last one. Never blocks.
   */
  boolean isCommitDue();

  /**
   * Makes durable at least every operation applied before this call, without refreshing. After a
   * {@link StoreRefusedException}, as on a full disk, the commit is tried again later.
   *
   * @param metadata called after the operations of the commit are determined
   */
  Commit commitStore(Supplier<byte[]> metadata) throws IOException;

  default Commit commitStore(byte[] metadata) throws IOException {
    return commitStore(() -> metadata);
  }

  Commit getLastCommit();

  /**
   * Returns {@link Operation#elapsedMillis} of the last applied operation, which a commit keeps; 0
   * for an empty store. Only this time expires tombstones; see {@link ShardClock}. Never blocks.
   */
  long getElapsedMillis();

  /**
   * Opens the changes after {@code afterSeqNo}, up to the last applied operation. A copy that has
   * applied exactly {@code afterSeqNo} in the same history equals this store after receiving them.
   *
   * @throws StoreRefusedException if a tombstone above {@code afterSeqNo} has been dropped, without
   *     which that copy would keep a deleted document. The highest sequence number of a dropped
   *     tombstone is part of every commit.
   */
  OperationReader openOperations(long afterSeqNo) throws IOException;

  /**
   * Like {@link #openOperations}, for a copy into another index: the writes have their whole
   * sources, and dropped tombstones are no reason to refuse.
   */
  OperationReader openScan(long afterSeqNo, boolean tombstonesOnly) throws IOException;

  /** Like {@link #openScan} of all operations, but a write can omit its large values. */
  default OperationReader openHeadScan(long afterSeqNo) throws IOException {
    return openScan(afterSeqNo, false);
  }

  /** Like {@link #openScan} of all operations, but the source of a write can be incomplete. */
  default OperationReader openVersionScan(long afterSeqNo) throws IOException {
    return openScan(afterSeqNo, false);
  }

  /**
   * Prevents the merges that start from now on from dropping a tombstone above {@code afterSeqNo},
   * until the lease is released or the store is closed. Never blocks.
   */
  RetentionLease acquireRetentionLease(long afterSeqNo);

  /**
   * Applies the next operations of another copy's {@link OperationReader}, which was opened at this
   * store's applied sequence number. That number does not advance, and no commit contains these
   * operations, until {@link #commitCatchUp}. Closing the store instead discards them. The caller
   * invokes no other method that writes in between.
   */
  void applyCatchUp(IndexMetadata index, List<Operation> operations) throws IOException;

  /**
   * Completes a catch-up: advances the applied sequence number to {@code seqNo}, the reader's last
   * one, commits, and makes the result visible to searches.
   */
  Commit commitCatchUp(long seqNo, byte[] metadata) throws IOException;

  /**
   * First rewrites the files that are known to fail their checksums. A sole copy records their
   * corrupt documents as lost; see {@link LostDocumentException}. Any other copy then throws.
   */
  PinnedCommit pinLastCommit() throws IOException;

  /** Returns the IDs of the live documents that are lost, as of all applied operations. */
  List<String> listLostDocuments() throws IOException;

  /**
   * Returns the sequence number of each live document that is lost, or that is corrupt or
   * unreadable in a file with a {@link Fault}. It reads those files.
   */
  SortedMap<String, Long> listDamagedDocuments() throws IOException;

  /**
   * Returns false if no file lists a loss, or if {@link #listLostDocuments} has found none of them
   * in a live document. Never blocks.
   */
  boolean mayHaveLostDocuments();

  /**
   * Like {@link #pinLastCommit}, in the form that a snapshot stores. Throws if a live document is
   * corrupt or lost.
   */
  StoreExport exportLastCommit() throws IOException;

  /** Returns the names that {@link #verifyFile} can read. Never blocks. */
  List<String> listCommittedFiles();

  /** Reads a file of the last commit. Corruption is repaired, or becomes a {@link Fault}. */
  void verifyFile(String name) throws IOException;

  /** Returns what any thread, also a search or a merge, has found wrong. Never blocks. */
  @Nullable Fault findFault();

  /**
   * Returns whether the store has files of an older format that it is converting or could convert
   * now. Never blocks.
   */
  boolean needsConversion();

  /** Starts that conversion in the background, unless it is running or not needed. Never blocks. */
  void startConversion();

  /**
   * Merges down to at most {@code maxSegmentCount} segments and drops deleted documents, within the
   * node's background budget. Throws a {@link StoreRefusedException} soon after {@code
   * isCancelled}.
   */
  void forceMerge(int maxSegmentCount, BooleanSupplier isCancelled) throws IOException;

  default void forceMerge(int maxSegmentCount) throws IOException {
    forceMerge(maxSegmentCount, () -> false);
  }

  Stats getStats() throws IOException;

  /** Closes without committing. Searches in progress finish on their readers. */
  @Override
  void close() throws IOException;
}
