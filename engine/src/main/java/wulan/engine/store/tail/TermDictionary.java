package wulan.engine.store.tail;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.RadixSorter;
import wulan.engine.index.TermSignatures;
import wulan.engine.index.TermTable;

/** Assigns consecutive IDs to distinct terms. One thread writes; any thread reads a view. */
public final class TermDictionary {
  /**
   * The first {@code count} terms. The writer still appends to the arrays and fills empty slots,
   * neither of which changes what a view returns.
   */
  public static final class View implements TermTable {
    private final byte[] bytes;
    private final int[] offsets;
    private final int[] slots;
    private final int count;
    private final SortedOrder order;
    private final SignatureHolder signatures;
    private SortedOrder.@Nullable Permutation permutation;

    private View(TermDictionary dictionary, int count) {
      bytes = dictionary.bytes;
      offsets = dictionary.offsets;
      slots = dictionary.slots;
      this.count = count;
      order = dictionary.order;
      signatures = dictionary.signatures;
    }

    @Override
    public int getTermCount() {
      return count;
    }

    /** Returns the ID of {@code term}, or -1. */
    public int findTerm(BytesRef term) {
      return findTerm(term, computeHash(term));
    }

    int findTerm(BytesRef term, int hash) {
      int mask = slots.length - 1;
      for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
        int id = slots[slot] - 1;
        if (id < 0 || (id < count && hasBytes(bytes, offsets, id, term))) {
          return id;
        }
      }
    }

    /** Returns the ID in the first slot of {@code hash}, or any ID if that is not in the view. */
    int findCandidateId(int hash) {
      int id = slots[hash & (slots.length - 1)] - 1;
      return id & ~(id >> 31) & (id - count) >> 31;
    }

    int getTermOffset(int id) {
      return offsets[id];
    }

    byte getFirstByte(int id) {
      return bytes[offsets[id]];
    }

    /** Points {@code result} at the bytes of term {@code id} and returns it. */
    public BytesRef getTerm(int id, BytesRef result) {
      result.bytes = bytes;
      result.offset = offsets[id];
      result.length = offsets[id + 1] - offsets[id];
      return result;
    }

    /** Returns the signatures of at least this view's terms, by their IDs. */
    TermSignatures getSignatures() {
      if (signatures.latest.getTermCount() < count) {
        BytesRef term = new BytesRef();
        synchronized (signatures) {
          signatures.latest = signatures.latest.addTerms(count, id -> getTerm(id, term));
        }
      }
      return signatures.latest;
    }

    SortedOrder.Permutation getPermutation() {
      SortedOrder.Permutation result = permutation;
      if (result == null) {
        result =
            order.sortItems(
                count,
                id -> RadixSorter.readPrefix(bytes, offsets[id], offsets[id + 1]),
                (first, second) -> compareTerms(bytes, offsets, first, second));
        permutation = result;
      }
      return result;
    }

    @Override
    public BytesRef readTerm(int ordinal, BytesRefBuilder buffer) {
      return getTerm(getPermutation().getItems()[ordinal], new BytesRef());
    }
  }

  /** Searches extend the signatures, under this object's monitor. */
  private static final class SignatureHolder {
    volatile TermSignatures latest = TermSignatures.EMPTY;
  }

  private final SignatureHolder signatures = new SignatureHolder();
  private final SortedOrder order = new SortedOrder();
  private byte[] bytes = new byte[32];
  private int[] offsets = new int[8];

  /** An open-addressing table of ID + 1 that is at most half full. */
  private int[] slots = new int[8];

  /** The {@link TermKeys} by ID, which only the writer reads. */
  private long[] keys = new long[4];

  private int count;
  private @Nullable View view;

  /** Returns the ID of {@code term}; that of a new term is the previous count. */
  public int addTerm(BytesRef term) {
    long low = TermKeys.computeLow(term);
    long high = TermKeys.computeHigh(term);
    return addTerm(low, high, TermKeys.computeHash(low, high), term);
  }

  /** Like {@link #addTerm(BytesRef)}, for the token {@code index} of {@code batch}. */
  int addTerm(TokenBatch batch, int index) {
    return addTerm(
        batch.lowKeys[index], batch.highKeys[index], batch.hashes[index], batch.longTerms[index]);
  }

  /** {@code longTerm} is read only if the key is not that of a short term. */
  private int addTerm(long low, long high, int hash, @Nullable BytesRef longTerm) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int id = slots[slot] - 1;
      if (keys[2 * id] == low
          && keys[2 * id + 1] == high
          && (TermKeys.isShort(high) || hasBytes(bytes, offsets, id, requireNonNull(longTerm)))) {
        return id;
      }
    }
    return insertTerm(slot, low, high, longTerm);
  }

  private int insertTerm(int slot, long low, long high, @Nullable BytesRef longTerm) {
    int start = offsets[count];
    int length =
        TermKeys.isShort(high) ? TermKeys.getLength(high) : requireNonNull(longTerm).length;
    int minByteCount = start + length + 2 * Long.BYTES;
    // An unconditional assignment would run the garbage collector's write barrier three times.
    if (minByteCount > bytes.length || 2 * count + 2 > keys.length || count + 2 > offsets.length) {
      bytes = TailArrays.growArray(bytes, minByteCount);
      keys = TailArrays.growArray(keys, 2 * count + 2);
      offsets = TailArrays.growArray(offsets, count + 2);
    }
    if (TermKeys.isShort(high)) {
      // The bytes after the term belong to no term yet.
      BitUtil.VH_LE_LONG.set(bytes, start, low);
      BitUtil.VH_LE_LONG.set(bytes, start + Long.BYTES, high);
    } else {
      System.arraycopy(requireNonNull(longTerm).bytes, longTerm.offset, bytes, start, length);
    }
    keys[2 * count] = low;
    keys[2 * count + 1] = high;
    offsets[++count] = start + length;
    slots[slot] = count;
    if (count * 2 >= slots.length) {
      growSlots();
    }
    view = null;
    return count - 1;
  }

  /** Loads the first slot of each token and the key in it, and sets the batch's candidate IDs. */
  void prefetchTerms(TokenBatch batch) {
    int mask = slots.length - 1;
    for (int index = 0; index < batch.count; index++) {
      int id = slots[batch.hashes[index] & mask] - 1;
      // A branch here would be mispredicted and would stop the loads that follow.
      batch.candidateIds[index] = id & ~(id >> 31);
    }
    for (int index = 0; index < batch.count; index++) {
      batch.prefetchSum += (int) keys[2 * batch.candidateIds[index]];
    }
  }

  int compareTerms(int firstId, int secondId) {
    return compareTerms(bytes, offsets, firstId, secondId);
  }

  private static int compareTerms(byte[] bytes, int[] offsets, int firstId, int secondId) {
    return Arrays.compareUnsigned(
        bytes,
        offsets[firstId],
        offsets[firstId + 1],
        bytes,
        offsets[secondId],
        offsets[secondId + 1]);
  }

  /** Returns a dictionary with the same terms and IDs. */
  TermDictionary copyTerms() {
    TermDictionary copy = new TermDictionary();
    BytesRef term = new BytesRef();
    for (int id = 0; id < count; id++) {
      copy.addTerm(createView().getTerm(id, term));
    }
    return copy;
  }

  public View createView() {
    if (view == null) {
      view = new View(this, count);
    }
    return view;
  }

  /** Returns the first {@code termCount} terms. */
  View createView(int termCount) {
    return termCount == count ? createView() : new View(this, termCount);
  }

  int getTermCount() {
    return count;
  }

  public long getMemoryBytes() {
    return bytes.length
        + (long) Long.BYTES * keys.length
        + (long) Integer.BYTES * (offsets.length + slots.length);
  }

  private void growSlots() {
    int[] grown = new int[slots.length * 2];
    int mask = grown.length - 1;
    for (int id = 0; id < count; id++) {
      int slot = TermKeys.computeHash(keys[2 * id], keys[2 * id + 1]) & mask;
      while (grown[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      grown[slot] = id + 1;
    }
    slots = grown;
  }

  private static boolean hasBytes(byte[] bytes, int[] offsets, int id, BytesRef term) {
    return Arrays.equals(
        bytes, offsets[id], offsets[id + 1], term.bytes, term.offset, term.offset + term.length);
  }

  static int computeHash(BytesRef term) {
    return TermKeys.computeHash(TermKeys.computeLow(term), TermKeys.computeHigh(term));
  }
}
