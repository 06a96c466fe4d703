package wulan.engine.plan;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;

/**
 * For frequently searched terms, their dictionary entries in the segment files of a group, so that
 * a search looks such a term up only in the tails. A file never changes, so no entry becomes
 * outdated. The rows take at most a 64th of the heap. Thread-safe.
 */
final class PostingsRows {
  /**
   * One term's postings, or null, in each of some files.
   *
   * @param fileIds the {@link SegmentIndex#getFileId} of each segment of a group, in its order
   */
  record Row(Term term, int groupHash, long[] fileIds, @Nullable Postings[] postings) {
    /**
     * Returns the index of {@code fileId}, if it is near {@code expectedIndex}, and otherwise -1.
     */
    int findFile(long fileId, int expectedIndex) {
      int end = Math.min(fileIds.length, expectedIndex + MAX_SHIFT);
      for (int index = expectedIndex; index < end && fileId != SegmentIndex.NO_FILE_ID; index++) {
        if (fileIds[index] == fileId) {
          return index;
        }
      }
      return -1;
    }

    private long estimateBytes() {
      return (long) BYTES_PER_FILE * fileIds.length + term.bytes().length;
    }
  }

  static final PostingsRows SHARED = new PostingsRows(Runtime.getRuntime().maxMemory() / 64);

  /** A row is still used after merges have removed fewer consecutive segments than this. */
  private static final int MAX_SHIFT = 8;

  private static final int BYTES_PER_FILE = 128;
  private static final int SLOT_BITS = 14;
  private static final int HASH_MULTIPLIER = 0x9E3779B1;

  private final AtomicReferenceArray<@Nullable Row> rows =
      new AtomicReferenceArray<>(1 << SLOT_BITS);

  /** The hash of each slot's last search. A lost update only delays or hastens an admission. */
  private final int[] lastHashes = new int[1 << SLOT_BITS];

  private final AtomicLong freeBytes;

  private PostingsRows(long maxBytes) {
    freeBytes = new AtomicLong(maxBytes);
  }

  @Nullable Row findRow(Term term, int groupHash) {
    int hash = computeHash(term, groupHash);
    int slot = hash >>> -SLOT_BITS;
    Row row = rows.get(slot);
    if (row == null || row.groupHash != groupHash || !row.term.equals(term)) {
      return null;
    } else if (lastHashes[slot] != hash) {
      lastHashes[slot] = hash;
    }
    return row;
  }

  /**
   * Stores a row if the last search of its slot was for the same term, so that rare terms stay out.
   */
  void offerRow(Term term, int groupHash, long[] fileIds, @Nullable Postings[] postings) {
    int hash = computeHash(term, groupHash);
    int slot = hash >>> -SLOT_BITS;
    if (lastHashes[slot] != hash) {
      lastHashes[slot] = hash;
      return;
    }
    // The postings of a tail would keep its arrays reachable.
    @Nullable Postings[] filePostings = new Postings[postings.length];
    Arrays.setAll(
        filePostings, index -> fileIds[index] == SegmentIndex.NO_FILE_ID ? null : postings[index]);
    Row row = new Row(term, groupHash, fileIds, filePostings);
    // Without free bytes, the slot is emptied, so that the rows of deleted files give way.
    Row stored = freeBytes.get() >= row.estimateBytes() ? row : null;
    Row replaced = rows.getAndSet(slot, stored);
    freeBytes.addAndGet(
        (replaced == null ? 0 : replaced.estimateBytes())
            - (stored == null ? 0 : stored.estimateBytes()));
  }

  private static int computeHash(Term term, int groupHash) {
    return (term.hashCode() + groupHash) * HASH_MULTIPLIER;
  }
}
