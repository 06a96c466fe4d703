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
import wulan.engine.store.MetaFields;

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

  /**
   * The slots of a restored file that no {@link ShardComparison} has covered. Another file can have
   * the same keys in them, so the segment is not merged.
   */
  final BitSet unverifiedSlots = new BitSet();

  private @Nullable SharedView view;

  abstract int getDocCount();

  /** Returns the same instance until a document is added. There is at least one. */
  abstract Content getContent() throws IOException;

  /** Returns the first document of the block with {@code key}, which can be deleted, or -1. */
  abstract int findBlockStart(int slot, long key);

  abstract boolean isRootDoc(int doc);

  /** Returns an upper bound of the keys of {@code slot}. */
  long getMaxKey(int slot) {
    return Long.MAX_VALUE;
  }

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

  /** Deletes the top-level document {@code rootDoc} and its nested ones. */
  final void deleteBlock(int rootDoc) {
    deletedDocs.addDoc(rootDoc);
    for (int doc = rootDoc - 1; doc >= 0 && !isRootDoc(doc); doc--) {
      deletedDocs.addDoc(doc);
    }
  }

  final void deleteSlot(int slot) throws IOException {
    deleteKeysFrom(slot, Long.MIN_VALUE);
    unverifiedSlots.clear(slot);
  }

  /** Deletes the documents of {@code slot} whose key is at least {@code minKey}. */
  final void deleteKeysFrom(int slot, long minKey) throws IOException {
    if (getDocCount() > 0 && getContent().slotSet().get(slot) && getMaxKey(slot) >= minKey) {
      DocSet docs = new DocSet();
      getContent().findDocs(slot, slot, docs);
      requireNonNull(getContent().index().findColumn(MetaFields.SHARED_KEY))
          .retainRange(docs, minKey, Long.MAX_VALUE);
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
