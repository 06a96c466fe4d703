package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.BitSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;

/**
 * Documents of several shards, without their records. {@link SharedState} guards the deletions and
 * {@link #createView}.
 */
abstract sealed class SharedSegment permits SharedTail, SharedFile {
  /**
   * The documents of a segment, deleted ones included. Immutable.
   *
   * @param guardedIndex {@code index} for searches
   * @param rootDocs the top-level documents, or null if there are no nested ones
   * @param slotSet the values of {@code slots}
   */
  record Content(
      SegmentIndex index,
      SegmentIndex guardedIndex,
      @Nullable FixedBitSet rootDocs,
      Column slots,
      BitSet slotSet) {
    Content(SegmentIndex index, @Nullable FixedBitSet rootDocs, BitSet slotSet) throws IOException {
      this(
          index,
          new OmissionGuard(index),
          rootDocs,
          requireNonNull(index.findColumn(SharedFields.SLOT)),
          slotSet);
    }

    /** Sets {@code docs} to the documents of the slots from {@code minSlot} to {@code maxSlot}. */
    void findDocs(int minSlot, int maxSlot, DocSet docs) {
      docs.resetSpan(0, DocSet.countBlocks(index.getMaxDoc()));
      docs.fillSpan();
      docs.retainRange(0, index.getMaxDoc() - 1);
      slots.retainRange(docs, minSlot, maxSlot);
    }
  }

  final DeletedDocs deletedDocs = new DeletedDocs();
  final SlotStatistics statistics = new SlotStatistics(deletedDocs);
  final SlotMasks masks = new SlotMasks();

  /** Whether a running merge has the segment as an input. */
  boolean merging;

  private @Nullable SharedView view;

  abstract int getDocCount();

  /** Returns the same instance until a document is added. There is at least one. */
  abstract Content getContent() throws IOException;

  /** Returns the first document of the block with {@code key}, which can be deleted, or -1. */
  abstract int findBlockStart(int slot, long key);

  abstract boolean isRootDoc(int doc);

  /** Keeps the segment readable until a matching {@link #releaseReference}. */
  abstract void retainReference();

  abstract void releaseReference();

  final boolean hasLiveDoc() {
    return getDocCount() > deletedDocs.getPosition();
  }

  /** Deletes the block with {@code key}. Returns false if the segment has no such live block. */
  final boolean deleteKey(int slot, long key) {
    int doc = findBlockStart(slot, key);
    if (doc < 0 || !deletedDocs.addDoc(doc)) {
      return false;
    }
    while (!isRootDoc(doc)) {
      deletedDocs.addDoc(++doc);
    }
    return true;
  }

  final void deleteSlot(int slot) throws IOException {
    if (getDocCount() > 0 && getContent().slotSet().get(slot)) {
      DocSet docs = new DocSet();
      getContent().findDocs(slot, slot, docs);
      for (int doc = docs.findNextDoc(0);
          doc != DocIdSetIterator.NO_MORE_DOCS;
          doc = docs.findNextDoc(doc + 1)) {
        deletedDocs.addDoc(doc);
      }
    }
  }

  /** Returns the same instance until a document is added or deleted. There is at least one. */
  final SharedView createView() throws IOException {
    Content content = getContent();
    if (view != null && view.getDeletions().position() == deletedDocs.getPosition()) {
      if (view.getContent() == content) {
        return view;
      }
    }
    view = new SharedView(this, content, deletedDocs.createView(getDocCount()));
    return view;
  }
}
