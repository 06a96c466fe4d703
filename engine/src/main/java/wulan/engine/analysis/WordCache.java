package wulan.engine.analysis;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.TermSource.TermConsumer;
import wulan.runtime.memory.NodeMemory;

/**
 * The tokens of recently analyzed words, for one analyzer. All analyzers of the process share one
 * direct-mapped table of immutable entries, so a data race only loses an entry. Thread-safe.
 *
 * <p>An entry is one array, which a lookup reads with one cache miss:
 *
 * <pre>
 * analyzer ID (8), word length (1), word, (position increment (1), length (1), term)*,
 * final position increment (1)
 * </pre>
 */
final class WordCache {
  /** The longest word that has an entry, in bytes of UTF-8. */
  static final int MAX_WORD_BYTES = 64;

  private static final int MAX_ENTRY_BYTES = 236;

  /** The largest entry with its array header and its reference. */
  private static final int SLOT_BYTES = 256;

  private static final int WORD_OFFSET = Long.BYTES + 1;

  /** One in this many misses replaces an entry, so that rare words seldom evict frequent ones. */
  private static final int REPLACEMENT_PERIOD = 4;

  private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(byte[][].class);
  private static final AtomicLong NEXT_ID = new AtomicLong();
  private static final byte[] @Nullable [] ENTRIES =
      new byte[(int) (NodeMemory.measureProcess().getWordCacheBytes() / SLOT_BYTES)][];

  private final long id = NEXT_ID.incrementAndGet();
  private final TermSource analyzer;

  WordCache(TermSource analyzer) {
    this.analyzer = analyzer;
  }

  /**
   * Returns for each word the entry in its slot, which can be another word's. Both of its loads
   * usually miss the processor's caches, so those of all words are made to overlap.
   *
   * @param slots from {@link #computeSlot}, or -1 to skip a word
   */
  static byte[] @Nullable [] loadEntries(int[] slots, int wordCount) {
    byte[] @Nullable [] entries = new byte[wordCount][];
    for (int index = 0; index < wordCount; index++) {
      entries[index] = slots[index] < 0 ? null : (byte[]) ENTRY.getAcquire(ENTRIES, slots[index]);
    }
    int lengthSum = 0;
    for (byte[] entry : entries) {
      lengthSum += entry == null ? 0 : entry.length;
    }
    // The sum is never negative. Using it makes the compiler keep the loads.
    return lengthSum < 0 ? new byte[wordCount][] : entries;
  }

  /**
   * Passes on the tokens of the word in {@code [start, end)} of {@code text}, which is UTF-8.
   *
   * @param entry the word's result of {@link #loadEntries}
   * @param pendingIncrement is added to the position increment of the first token
   * @param term is overwritten
   * @return the position increment that is pending after the word
   */
  int emitWord(
      byte[] text,
      int start,
      int end,
      byte @Nullable [] entry,
      int pendingIncrement,
      BytesRef term,
      TermConsumer consumer)
      throws IOException {
    if (entry == null || !hasWord(entry, text, start, end)) {
      boolean stored =
          entry == null || ThreadLocalRandom.current().nextInt(REPLACEMENT_PERIOD) == 0;
      EntryBuilder builder = new EntryBuilder(text, start, end, pendingIncrement, consumer);
      int finalIncrement =
          analyzer.emitTerms(new BytesRef(text, start, end - start).utf8ToString(), builder);
      if (stored && builder.bytes.length() < MAX_ENTRY_BYTES) {
        builder.bytes.append((byte) finalIncrement);
        ENTRY.setRelease(ENTRIES, computeSlot(text, start, end), builder.bytes.toBytesRef().bytes);
      }
      return builder.pendingIncrement + finalIncrement;
    }
    int increment = pendingIncrement;
    int offset = WORD_OFFSET + end - start;
    term.bytes = entry;
    while (offset < entry.length - 1) {
      term.length = Byte.toUnsignedInt(entry[offset + 1]);
      term.offset = offset + 2;
      consumer.acceptTerm(term, increment + entry[offset]);
      increment = 0;
      offset = term.offset + term.length;
    }
    return increment + entry[offset];
  }

  private boolean hasWord(byte[] entry, byte[] text, int start, int end) {
    return (long) BitUtil.VH_LE_LONG.get(entry, 0) == id
        && Arrays.equals(entry, WORD_OFFSET, WORD_OFFSET + entry[Long.BYTES], text, start, end);
  }

  int computeSlot(byte[] text, int start, int end) {
    long hash = id * 0x9E3779B97F4A7C15L;
    for (int offset = start; offset < end; offset++) {
      hash = hash * 131 + text[offset];
    }
    return (int) Math.unsignedMultiplyHigh(hash * 0x9E3779B97F4A7C15L, ENTRIES.length);
  }

  /** Records the tokens that it passes on. A word has fewer positions than bytes. */
  private final class EntryBuilder implements TermConsumer {
    final BytesRefBuilder bytes = new BytesRefBuilder();
    int pendingIncrement;
    private final TermConsumer consumer;

    EntryBuilder(byte[] text, int start, int end, int pendingIncrement, TermConsumer consumer) {
      this.pendingIncrement = pendingIncrement;
      this.consumer = consumer;
      bytes.grow(WORD_OFFSET + 3 * (end - start));
      BitUtil.VH_LE_LONG.set(bytes.bytes(), 0, id);
      bytes.setLength(Long.BYTES);
      bytes.append((byte) (end - start));
      bytes.append(text, start, end - start);
    }

    @Override
    public void acceptTerm(BytesRef term, int positionIncrement) {
      if (bytes.length() < MAX_ENTRY_BYTES) {
        bytes.append((byte) positionIncrement);
        bytes.append((byte) term.length);
        bytes.append(term);
      }
      consumer.acceptTerm(term, pendingIncrement + positionIncrement);
      pendingIncrement = 0;
    }
  }
}
