package wulan.engine.store.shared;

import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Postings;
import wulan.engine.index.format.IndexMerger;

/** A shared segment at one point in time. Immutable. */
public final class SharedView {
  private final SharedSegment segment;
  private final SharedSegment.Content content;
  private final DeletedDocs.View deletions;

  SharedView(SharedSegment segment, SharedSegment.Content content, DeletedDocs.View deletions) {
    this.segment = segment;
    this.content = content;
    this.deletions = deletions;
  }

  SharedSegment getSegment() {
    return segment;
  }

  SharedSegment.Content getContent() {
    return content;
  }

  DeletedDocs.View getDeletions() {
    return deletions;
  }

  int getMaxDoc() {
    return content.index().getMaxDoc();
  }

  int getLiveDocCount() {
    return getMaxDoc() - deletions.position();
  }

  /** Returns the slot of every document's shard. */
  public Column getSlots() {
    return content.slots();
  }

  public void removeDeletedDocs(DocSet docs) {
    if (deletions.position() > 0) {
      deletions.removeFrom(docs);
    }
  }

  /**
   * Adds to {@code counts[slot]} the live documents of that slot in {@code postings}, which are
   * those of one term in this segment. {@code counts} has {@link SharedSnapshot#getSlotCount}
   * elements.
   */
  public void addDocFreqs(Postings postings, int[] counts) {
    segment.statistics.addDocFreqs(this, postings, counts);
  }

  IndexMerger.Input toMergeInput() {
    return new IndexMerger.Input(
        content.index(),
        deletions.position() == 0 ? null : deletions.createLiveDocs(getMaxDoc()),
        content.rootDocs());
  }
}
