package wulan.engine.store.tail;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Impacts;

/**
 * The postings of one field, as a contiguous list for each term in one pool of ints. A full list is
 * copied to twice its size at the end of the pool; the old copy stays valid for its readers.
 *
 * <p>An entry is a doc ID and, if the field has frequencies, a second int: the only position, or
 * the complement of the address of a position list. A position list is the frequency, the term's
 * count of repeated occurrences up to this document, and the positions.
 *
 * <p>One thread writes. A reader calls {@link #getList} before {@link #getPool}, and ignores the
 * entries of documents that were not published to it, which can be incomplete.
 */
final class PostingLists {
  static final int POSITION_LIST_HEADER_LENGTH = 2;

  private static final VarHandle LIST = MethodHandles.arrayElementVarHandle(long[].class);

  private static final VarHandle DOC_SET = MethodHandles.arrayElementVarHandle(long[][].class);

  /** A list without frequencies also has a bit set from this length on. */
  private static final int MIN_DOC_SET_COUNT = 32;

  private final int entryLength;

  /** For each term ID, null or the list's documents as bits, up to its last document. */
  private volatile long[][] docSets = new long[0][];

  private long docSetBytes;

  /** For each term ID, its highest repeat count in a document, which saturates; else it is 0. */
  private volatile byte[] maxRepeatCounts = {};

  /** For each term ID, the list's address in the high half and its entry count in the low half. */
  private volatile long[] lists = new long[4];

  private volatile int[] pool = new int[16];
  private int poolLength;

  PostingLists(boolean hasFrequencies) {
    entryLength = hasFrequencies ? 2 : 1;
  }

  int getEntryLength() {
    return entryLength;
  }

  long getList(int termId) {
    return (long) LIST.getAcquire(lists, termId);
  }

  /** Returns null for a sparse list or one with frequencies. Can include unpublished documents. */
  long @Nullable [] findDocSet(int termId) {
    long[][] sets = docSets;
    return termId < sets.length ? (long[]) DOC_SET.getAcquire(sets, termId) : null;
  }

  /** Returns a bound on the term's frequency, or {@link Impacts#MAX_FREQUENCY}. */
  int getMaxFrequency(int termId) {
    byte[] counts = maxRepeatCounts;
    int repeatCount = termId < counts.length ? counts[termId] : 0;
    return repeatCount == Byte.MAX_VALUE ? Impacts.MAX_FREQUENCY : repeatCount + 1;
  }

  /** Loads both ends of a list that is not empty, and returns a value that depends on them. */
  int prefetchList(int termId) {
    long list = getList(termId);
    int[] entries = pool;
    return entries[getAddress(list)]
        + entries[getAddress(list) + (getEntryCount(list) - 1) * entryLength];
  }

  /** Requires that the term has an occurrence. */
  int getFirstDoc(int termId) {
    return pool[getAddress(lists[termId])];
  }

  int[] getPool() {
    return pool;
  }

  static int getAddress(long list) {
    return (int) (list >>> Integer.SIZE);
  }

  static int getEntryCount(long list) {
    return (int) list;
  }

  static int getFrequency(int[] pool, int address, int entryLength) {
    return entryLength == 1 || pool[address + 1] >= 0 ? 1 : pool[~pool[address + 1]];
  }

  /** Returns the occurrences beyond each document's first, in entries {@code [start, end)}. */
  static int countRepeats(int[] pool, int start, int end) {
    for (int address = end - 1; address > start; address -= 2) {
      if (pool[address] < 0) {
        return pool[~pool[address] + 1];
      }
    }
    return 0;
  }

  /** Loads the last entry of each of the batch's candidate terms. */
  void prefetchLists(TokenBatch batch) {
    long[] currentLists = lists;
    int[] entries = pool;
    for (int index = 0; index < batch.count; index++) {
      long list = currentLists[batch.candidateIds[index]];
      batch.prefetchSum +=
          entries[Math.max(0, getAddress(list) + getEntryCount(list) * entryLength - 1)];
    }
  }

  /** Returns whether this is the term's first occurrence in {@code doc}, the highest doc ID. */
  boolean addOccurrence(int termId, int doc, int position) {
    if (termId >= lists.length) {
      lists = TailArrays.growArray(lists, termId + 1);
    }
    long list = lists[termId];
    int address = getAddress(list);
    int entryCount = getEntryCount(list);
    int length = entryCount * entryLength;
    if (entryCount > 0 && pool[address + length - entryLength] == doc) {
      if (entryLength > 1) {
        addRepeat(address, address + length, position);
        recordFrequency(termId, getFrequency(pool, address + length - entryLength, entryLength));
      }
      return false;
    }
    if (Integer.bitCount(entryCount) <= 1) {
      address = copyToEnd(address, length, Math.max(entryLength, 2 * length));
    }
    int[] entries = pool;
    entries[address + length] = doc;
    if (entryLength > 1) {
      entries[address + length + 1] = position;
    }
    LIST.setRelease(lists, termId, (long) address << Integer.SIZE | (entryCount + 1));
    if (entryLength == 1 && entryCount + 1 >= MIN_DOC_SET_COUNT) {
      addToDocSet(termId, doc, address, entryCount);
    }
    return true;
  }

  long getMemoryBytes() {
    return docSetBytes
        + maxRepeatCounts.length
        + (long) Long.BYTES * lists.length
        + (long) Integer.BYTES * pool.length;
  }

  /**
   * {@code doc} is the last entry of the list at {@code address}, after {@code previousCount}
   * others.
   */
  private void addToDocSet(int termId, int doc, int address, int previousCount) {
    long[] words = findDocSet(termId);
    if (words != null && doc >> 6 < words.length) {
      words[doc >> 6] |= 1L << doc;
      return;
    }
    if (previousCount < doc >> 6) {
      // The bits of a rare term would outgrow its list.
      if (words != null) {
        DOC_SET.setRelease(docSets, termId, null);
      }
      return;
    }
    long[] grown = new long[(doc >> 6) * 2 + 2];
    int[] entries = pool;
    for (int index = address; index <= address + previousCount; index++) {
      grown[entries[index] >> 6] |= 1L << entries[index];
    }
    if (termId >= docSets.length) {
      docSets = Arrays.copyOf(docSets, 2 * termId + 2);
    }
    docSetBytes += (long) Long.BYTES * (grown.length - (words == null ? 0 : words.length));
    DOC_SET.setRelease(docSets, termId, grown);
  }

  private void recordFrequency(int termId, int frequency) {
    byte[] counts = ArrayUtil.grow(maxRepeatCounts, termId + 1);
    counts[termId] = (byte) Math.max(counts[termId], Math.min(Byte.MAX_VALUE, frequency - 1));
    if (counts != maxRepeatCounts) {
      maxRepeatCounts = counts;
    }
  }

  private void addRepeat(int start, int end, int position) {
    int firstPosition = pool[end - 1];
    int address = ~firstPosition;
    if (firstPosition >= 0) {
      address = copyToEnd(0, 0, POSITION_LIST_HEADER_LENGTH + 2);
      pool[address] = 1;
      pool[address + 1] = countRepeats(pool, start, end);
      pool[address + POSITION_LIST_HEADER_LENGTH] = firstPosition;
    } else if (Integer.bitCount(pool[address]) == 1) {
      int length = POSITION_LIST_HEADER_LENGTH + pool[address];
      address = copyToEnd(address, length, length + pool[address]);
    }
    int[] entries = pool;
    entries[address + POSITION_LIST_HEADER_LENGTH + entries[address]] = position;
    entries[address]++;
    entries[address + 1]++;
    entries[end - 1] = ~address;
  }

  private int copyToEnd(int address, int length, int capacity) {
    int newAddress = poolLength;
    poolLength = Math.addExact(poolLength, capacity);
    if (poolLength > pool.length) {
      pool = TailArrays.growArray(pool, poolLength);
    }
    System.arraycopy(pool, address, pool, newAddress, length);
    return newAddress;
  }
}
