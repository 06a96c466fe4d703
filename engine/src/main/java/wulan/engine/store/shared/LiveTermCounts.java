package wulan.engine.store.shared;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.FieldTerms;
import wulan.engine.index.Postings;
import wulan.runtime.memory.MemoryBudget;

/**
 * The live document frequencies, by slot, of the text terms of medium frequency in one large
 * segment. It also has the <em>tracked</em> terms of each document, so a deletion corrects all
 * counts at once. A rarer term is cheap to count again, and a more frequent one is searched so
 * often that few deletions are new to it; see {@link SlotStatistics}. Thread-safe.
 */
final class LiveTermCounts {
  /** Bounds the heap at 36 bytes for each document. */
  private static final int MAX_TERMS_PER_DOC = 16;

  /** A tracked term is in at least one in this many documents. */
  private static final int MAX_DOCS_PER_POSTING = 1024;

  static final int MIN_DOCS_PER_POSTING = 20;

  /** The documents of one chunk are inverted together, in the processor's cache. */
  private static final int CHUNK_SHIFT = 16;

  private static final int CHUNK_DOC_COUNT = 1 << CHUNK_SHIFT;
  private static final int READ_DOC_COUNT = 64;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** One call applies or reverts at most this many deletions, so that no search waits long. */
  private static final int MAX_STEP_COUNT = 8192;

  /** The tracked terms of document {@code n} of the chunk are from {@code starts[n]} on. */
  private record Chunk(int[] starts, char[] termIndexes) {}

  /** An open-addressing table of term IDs above their <em>term indexes</em>; 0 is an empty slot. */
  private final long[] termTable;

  private final Chunk[] chunks;
  private final int slotCount;

  /** By term index and then by slot, without the first {@link #position} deletions. */
  private final int[] counts;

  private int position;

  private LiveTermCounts(SharedSegment.Content content, List<Postings> terms) {
    termTable = new long[4 * Integer.highestOneBit(terms.size())];
    for (int termIndex = 0; termIndex < terms.size(); termIndex++) {
      long termId = terms.get(termIndex).getTermId();
      termTable[findTableIndex(termId)] = (termId + 1) << Character.SIZE | termIndex;
    }
    slotCount = content.slotSet().length();
    counts = new int[terms.size() * slotCount];
    int maxDoc = content.index().getMaxDoc();
    chunks = new Chunk[Math.ceilDiv(maxDoc, CHUNK_DOC_COUNT)];
    ChunkBuilder builder = new ChunkBuilder(content, terms);
    for (int index = 0; index < chunks.length; index++) {
      int firstDoc = index << CHUNK_SHIFT;
      chunks[index] = builder.buildChunk(firstDoc, Math.min(CHUNK_DOC_COUNT, maxDoc - firstDoc));
      Cancellation.getCurrent().checkNow();
    }
  }

  /**
   * Returns null if {@code content}, which is of a file, has no term to track, or if the result
   * does not fit in {@code memory}.
   */
  static @Nullable LiveTermCounts countTerms(
      SharedSegment.Content content, MemoryBudget.Reservation memory) throws IOException {
    int maxDoc = content.index().getMaxDoc();
    List<Postings> terms = new ArrayList<>();
    Cancellation cancellation = Cancellation.getCurrent();
    for (FieldInfo info : content.index().getFieldInfos()) {
      if (info.hasNorms() && content.index().findTerms(info.name) instanceof FieldTerms field) {
        field.visitPrefix(
            new BytesRef(),
            postings -> {
              cancellation.countSteps(1);
              if (postings.getDocFreq() > maxDoc / MAX_DOCS_PER_POSTING
                  && postings.getDocFreq() < maxDoc / MIN_DOCS_PER_POSTING) {
                terms.add(postings);
              }
            });
      }
    }
    // The limit on the postings also keeps the term indexes below 2^14.
    terms.sort(Comparator.comparingInt(Postings::getDocFreq).reversed());
    int termCount = 0;
    for (long remainingCount = (long) MAX_TERMS_PER_DOC * maxDoc;
        termCount < terms.size() && (remainingCount -= terms.get(termCount).getDocFreq()) >= 0; ) {
      termCount++;
    }
    terms.subList(termCount, terms.size()).clear();
    terms.sort(Comparator.comparingLong(Postings::getTermId));
    long byteCount =
        (long) Integer.BYTES * maxDoc
            + Character.BYTES * terms.stream().mapToLong(Postings::getDocFreq).sum()
            + (Long.BYTES + (long) Integer.BYTES * content.slotSet().length()) * termCount;
    return terms.isEmpty() || !memory.tryReserveBytes(byteCount)
        ? null
        : new LiveTermCounts(content, terms);
  }

  /**
   * As {@link SharedView#addDocFreqs}. Returns false, and adds nothing, if the term is not tracked
   * or the deletions of {@code view} are far from those that have been applied.
   */
  boolean tryAddDocFreqs(SharedView view, long termId, int[] result) {
    long entry = termTable[findTableIndex(termId)];
    return entry != 0 && tryAddCounts(view, (char) entry, result);
  }

  /** Returns the index of the term's entry, or of the empty slot that would get it. */
  private int findTableIndex(long termId) {
    int index = (int) Math.unsignedMultiplyHigh(termId * HASH_MULTIPLIER, termTable.length);
    while (termTable[index] != 0 && termTable[index] >>> Character.SIZE != termId + 1) {
      index = (index + 1) & (termTable.length - 1);
    }
    return index;
  }

  /** Applies a bounded number of the deletions of {@code view}. Returns whether none is left. */
  synchronized boolean applyDeletions(SharedView view) {
    int viewPosition = view.getDeletions().position();
    int[] log = view.getSegment().deletedDocs.getLog();
    for (int end = Math.min(viewPosition, position + MAX_STEP_COUNT); position < end; position++) {
      int doc = log[position];
      int slot = (int) view.getSlots().readValue(doc);
      Chunk chunk = chunks[doc >> CHUNK_SHIFT];
      int offset = doc % CHUNK_DOC_COUNT;
      for (int i = chunk.starts[offset]; i < chunk.starts[offset + 1]; i++) {
        counts[chunk.termIndexes[i] * slotCount + slot]--;
      }
    }
    return position >= viewPosition;
  }

  private synchronized boolean tryAddCounts(SharedView view, int termIndex, int[] result) {
    int viewPosition = view.getDeletions().position();
    if (!applyDeletions(view) || position - viewPosition > MAX_STEP_COUNT) {
      return false;
    }
    for (int slot = 0; slot < slotCount; slot++) {
      result[slot] += counts[termIndex * slotCount + slot];
    }
    int[] log = view.getSegment().deletedDocs.getLog();
    for (int next = viewPosition; next < position; next++) {
      if (hasTerm(log[next], termIndex)) {
        result[(int) view.getSlots().readValue(log[next])]++;
      }
    }
    return true;
  }

  private boolean hasTerm(int doc, int termIndex) {
    Chunk chunk = chunks[doc >> CHUNK_SHIFT];
    int offset = doc % CHUNK_DOC_COUNT;
    return Arrays.binarySearch(
            chunk.termIndexes, chunk.starts[offset], chunk.starts[offset + 1], (char) termIndex)
        >= 0;
  }

  /** Inverts the postings chunk by chunk, and adds them to {@link #counts}. */
  private final class ChunkBuilder {
    private final SharedSegment.Content content;
    private final List<Postings> terms;
    private final int[] docs = new int[READ_DOC_COUNT];
    private final byte[] slots = new byte[CHUNK_DOC_COUNT];

    /** Each is a term index above the document's offset in the chunk. */
    private int[] pairs = {};

    private int pairCount;

    private final Cancellation cancellation = Cancellation.getCurrent();

    ChunkBuilder(SharedSegment.Content content, List<Postings> terms) {
      this.content = content;
      this.terms = terms;
    }

    Chunk buildChunk(int firstDoc, int docCount) {
      for (int offset = 0; offset < docCount; offset++) {
        slots[offset] = (byte) content.slots().readValue(firstDoc + offset);
      }
      pairCount = 0;
      for (int termIndex = 0; termIndex < terms.size(); termIndex++) {
        readPairs(termIndex, firstDoc, firstDoc + docCount);
        cancellation.countSteps(READ_DOC_COUNT);
      }
      // Each element first counts a document's terms, and then falls from their end to their start.
      int[] starts = new int[docCount + 1];
      for (int i = 0; i < pairCount; i++) {
        int offset = pairs[i] & (CHUNK_DOC_COUNT - 1);
        starts[offset]++;
        counts[(pairs[i] >>> CHUNK_SHIFT) * slotCount + Byte.toUnsignedInt(slots[offset])]++;
      }
      for (int offset = 0; offset < docCount; offset++) {
        starts[offset + 1] += starts[offset];
      }
      cancellation.checkNow();
      char[] termIndexes = new char[pairCount];
      for (int i = pairCount - 1; i >= 0; i--) {
        termIndexes[--starts[pairs[i] & (CHUNK_DOC_COUNT - 1)]] = (char) (pairs[i] >>> CHUNK_SHIFT);
      }
      return new Chunk(starts, termIndexes);
    }

    private void readPairs(int termIndex, int firstDoc, int endDoc) {
      Postings postings = terms.get(termIndex);
      for (int doc = firstDoc; doc < endDoc && doc <= postings.getLastDoc(); ) {
        int count = postings.readDocs(doc, docs);
        pairs = ArrayUtil.grow(pairs, pairCount + count);
        for (int i = 0; i < count && docs[i] < endDoc; i++) {
          pairs[pairCount++] = termIndex << CHUNK_SHIFT | (docs[i] - firstDoc);
        }
        doc = docs[count - 1] + 1;
      }
    }
  }
}
