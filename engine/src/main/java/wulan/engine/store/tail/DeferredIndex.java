package wulan.engine.store.tail;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.SegmentIndex;
import wulan.runtime.Invariants;

/**
 * A {@link TailIndex} that receives its documents in batches, or when a view of them is first used.
 * The tails of a node do not fit in the processor's caches, and the documents of a batch share the
 * misses. See journal/decisions/deferred-inversion.md.
 *
 * <p>One thread at a time adds documents and creates views. Any thread uses a view.
 */
public final class DeferredIndex {
  /** These bound the time for which a batch delays a write or a search, to a few milliseconds. */
  private static final int MAX_PENDING_DOC_COUNT = 256;

  private static final long MAX_PENDING_BYTES = 256 << 10;

  /**
   * A reader that finds fewer pending documents shows that the shard is searched too often for
   * batches. The next {@link #EAGER_DOC_COUNT} documents are then inverted as they are added, so
   * that searches rarely wait for an inversion.
   */
  private static final int MIN_READER_BATCH_DOC_COUNT = 8;

  private static final int EAGER_DOC_COUNT = 256;

  /** What a field takes once it has a value: its structures, their views and its FieldInfo. */
  private static final int NEW_FIELD_BYTES = 1200;

  /** The size of {@link #fieldHashes}. An index has at most 1,000 fields by default. */
  private static final int FIELD_HASH_BITS = 13;

  /** The documents that were added before {@link #createView}. */
  public final class View {
    private final int docCount;
    private volatile @Nullable SegmentIndex index;

    private View(int docCount) {
      this.docCount = docCount;
    }

    /** The first call can invert up to one batch. */
    public SegmentIndex getIndex() {
      if (index == null) {
        invertForReader(docCount);
      }
      return requireNonNull(index);
    }
  }

  // Guarded by this object's monitor.
  private final TailIndex index = new TailIndex();
  private final Queue<AnalyzedDocument> pendingDocuments = new ArrayDeque<>();
  private final Queue<View> pendingViews = new ArrayDeque<>();
  private long pendingBytes;

  /** The hashes of the field names of all documents, which take few cache lines. */
  private final BitSet fieldHashes = new BitSet();

  /** The fields that the documents have, including the pending ones. */
  private int estimatedFieldCount;

  private LongConsumer growthListener = _ -> {};
  private long indexBytes;
  private int measuredDocCount;
  private int eagerEndDoc;

  /** Stays true if an error has left {@link #index} with a part of a document. */
  private boolean inverting;

  private int docCount;

  /** Adds a document with the next doc ID. */
  public synchronized void addDocument(AnalyzedDocument document) {
    pendingDocuments.add(document);
    pendingBytes += document.getMemoryBytes();
    countNewFields(document);
    docCount++;
    if (inverting
        || docCount <= eagerEndDoc
        || pendingDocuments.size() >= MAX_PENDING_DOC_COUNT
        || pendingBytes >= MAX_PENDING_BYTES) {
      invertDocuments(docCount);
    }
  }

  /**
   * Sets what receives each change of {@link #getMemoryBytes} that a reader causes. It runs on the
   * reader's thread, and must not block.
   */
  public synchronized void setGrowthListener(LongConsumer listener) {
    growthListener = listener;
  }

  /** For the thread that adds documents. */
  public int getDocCount() {
    return docCount;
  }

  public synchronized View createView() {
    View view = new View(docCount);
    pendingViews.add(view);
    if (docCount <= eagerEndDoc || pendingViews.size() > MAX_PENDING_DOC_COUNT) {
      invertDocuments(docCount);
    }
    return view;
  }

  /** Includes the fields that only pending documents have, since they dominate a small tail. */
  public synchronized long getMemoryBytes() {
    if (measuredDocCount != index.getDocCount()) {
      measuredDocCount = index.getDocCount();
      indexBytes = index.getMemoryBytes();
    }
    int pendingFieldCount = Math.max(0, estimatedFieldCount - index.getFieldCount());
    return indexBytes + pendingBytes + (long) NEW_FIELD_BYTES * pendingFieldCount;
  }

  /** Returns how many documents no reader or batch has inverted yet. */
  synchronized int getPendingDocCount() {
    return pendingDocuments.size();
  }

  private synchronized void invertForReader(int endDoc) {
    if (pendingDocuments.size() < MIN_READER_BATCH_DOC_COUNT) {
      eagerEndDoc = docCount + EAGER_DOC_COUNT;
    }
    long previousBytes = getMemoryBytes();
    invertDocuments(endDoc);
    growthListener.accept(getMemoryBytes() - previousBytes);
  }

  private void countNewFields(AnalyzedDocument document) {
    boolean hasNewField = false;
    for (int valueIndex = 0; valueIndex < document.getValueCount(); valueIndex++) {
      int hash = (document.getFieldName(valueIndex).hashCode() * 0x9E3779B9) >>> -FIELD_HASH_BITS;
      if (!fieldHashes.get(hash)) {
        fieldHashes.set(hash);
        hasNewField = true;
      }
    }
    if (hasNewField) {
      // Linear counting corrects for the names whose hashes have collided.
      double hashCount = 1 << FIELD_HASH_BITS;
      double unusedCount = Math.max(1, hashCount - fieldHashes.cardinality());
      estimatedFieldCount = (int) (hashCount * Math.log(hashCount / unusedCount));
    }
  }

  /** Inverts the documents below {@code endDoc}, and completes each view of only those. */
  private synchronized void invertDocuments(int endDoc) {
    Invariants.checkInvariant(!inverting, "an error has interrupted the inversion of a tail");
    inverting = true;
    completeViews();
    while (index.getDocCount() < endDoc) {
      AnalyzedDocument document = pendingDocuments.remove();
      pendingBytes -= document.getMemoryBytes();
      index.addDocument(document);
      completeViews();
    }
    inverting = false;
  }

  private void completeViews() {
    while (!pendingViews.isEmpty() && pendingViews.element().docCount == index.getDocCount()) {
      pendingViews.remove().index = index.createView();
    }
  }
}
