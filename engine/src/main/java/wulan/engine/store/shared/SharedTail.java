package wulan.engine.store.shared;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
import wulan.engine.store.MetaFields;
import wulan.engine.store.tail.AnalyzedDocument;
import wulan.engine.store.tail.TailIndex;

/** The segment on the heap that receives the writes of all members. */
final class SharedTail extends SharedSegment {
  private final TailIndex index = new TailIndex();
  private final TailKeys keys = new TailKeys();
  private final BitSet nestedDocs = new BitSet();
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final LongConsumer heapListener;

  /** Replaced when a slot is added, because contents share it. */
  private BitSet slotSet = new BitSet();

  private @Nullable Content content;
  private volatile long countedBytes;
  private volatile boolean sealed;

  /** {@code heapListener} receives each change of the tail's size, until its last release. */
  SharedTail(LongConsumer heapListener) {
    this.heapListener = heapListener;
  }

  /** Indexes {@code block}, which ends with its top level. The tail is unusable if this throws. */
  void addBlock(int slot, long key, List<AnalyzedDocument> block) {
    int start = index.getDocCount();
    keys.addBlock(slot, key, start);
    nestedDocs.set(start, start + block.size() - 1);
    if (!slotSet.get(slot)) {
      slotSet = (BitSet) slotSet.clone();
      slotSet.set(slot);
    }
    for (AnalyzedDocument document : block) {
      index.addValues(document, SharedFields::isOmitted);
      index.addNumber(MetaFields.SHARED_KEY, key);
      index.addNumber(SharedFields.SLOT, slot);
      index.finishDocument();
    }
    content = null;
  }

  /** Records that the tail receives no more documents. */
  void sealTail() {
    sealed = true;
  }

  boolean isSealed() {
    return sealed;
  }

  /** Reports the growth since the previous call, and returns the heap that the tail takes. */
  long countBytes() {
    long byteCount = index.getMemoryBytes() + (long) TailKeys.BYTES_PER_KEY * getDocCount();
    heapListener.accept(byteCount - countedBytes);
    countedBytes = byteCount;
    return byteCount;
  }

  @Override
  int getDocCount() {
    return index.getDocCount();
  }

  @Override
  Content getContent() throws IOException {
    if (content == null) {
      FixedBitSet rootDocs = null;
      if (!nestedDocs.isEmpty()) {
        long[] words = Arrays.copyOf(nestedDocs.toLongArray(), DocSet.countBlocks(getDocCount()));
        rootDocs = new FixedBitSet(words, getDocCount());
        rootDocs.flip(0, getDocCount());
      }
      content = new Content(index.createView(), rootDocs, slotSet);
    }
    return content;
  }

  @Override
  int findBlockStart(int slot, long key) {
    return keys.findBlockStart(slot, key);
  }

  @Override
  boolean isRootDoc(int doc) {
    return !nestedDocs.get(doc);
  }

  @Override
  void retainReference() {
    referenceCount.incrementAndGet();
  }

  @Override
  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      heapListener.accept(-countedBytes);
    }
  }
}
