package wulan.engine.column;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Postings;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engine.store.shared.SharedView;

/** One leaf of a snapshot: its index, and the documents that a search can return. Thread-safe. */
public final class SearchSegment {
  private final LeafReaderContext leaf;
  private final SegmentIndex index;
  private final int maxDoc;
  private final long @Nullable [] liveDocs;
  private final @Nullable FixedBitSet rootDocs;
  private final @Nullable SharedView sharedView;
  private final String tieField;
  private final int startBlock;
  private final int endBlock;

  SearchSegment(ShardSnapshot snapshot, LeafReaderContext leaf) throws IOException {
    this.leaf = leaf;
    index = SegmentReader.getIndex(leaf);
    maxDoc = index.getMaxDoc();
    tieField = snapshot.getTieField();
    if (snapshot instanceof SharedSnapshot shared) {
      sharedView = shared.getView(leaf);
      startBlock = shared.getStartBlock(leaf);
      endBlock = shared.getEndBlock(leaf);
      liveDocs = shared.findSelectedDocs(leaf);
    } else {
      sharedView = null;
      startBlock = 0;
      endBlock = DocSet.countBlocks(maxDoc);
      FixedBitSet live = ((SegmentReader) leaf.reader()).getLiveDocs();
      liveDocs = live == null ? null : live.getBits();
    }
    rootDocs = snapshot.getRootDocuments(leaf);
  }

  public LeafReaderContext getLeaf() {
    return leaf;
  }

  public SegmentIndex getIndex() {
    return index;
  }

  /** Returns the sequence number of every document, which breaks ties. */
  public Column getSeqNos() throws IOException {
    return requireNonNull(index.findColumn(tieField));
  }

  /** Returns null unless the segment is of a shared index. */
  public @Nullable SharedView findSharedView() {
    return sharedView;
  }

  /** Returns the top-level documents, deleted ones included, or null if there are no others. */
  public @Nullable FixedBitSet findRootDocs() {
    return rootDocs;
  }

  void prefetchObjects(Prefetcher prefetcher) {
    prefetcher.consumeValue(liveDocs == null ? 0 : liveDocs.length);
  }

  public int getMaxDoc() {
    return maxDoc;
  }

  /** Returns the number of live documents in {@code postings}, nested ones included. */
  public int countLiveDocs(Postings postings) {
    return ((SegmentReader) leaf.reader()).countLiveDocs(postings);
  }

  /** Sets the span of {@code docs} to the blocks that have the searchable documents. */
  public void resetSpan(DocSet docs) {
    docs.resetSpan(startBlock, endBlock);
  }

  /** Removes the deleted and the nested documents from {@code docs}. */
  public void retainSearchableDocs(DocSet docs) {
    retainLiveDocs(docs);
    if (rootDocs != null) {
      docs.intersectWords(rootDocs.getBits());
    }
  }

  /** Sets {@code docs} to the live documents of the searched shards, nested ones included. */
  public void findLiveDocs(DocSet docs) {
    resetSpan(docs);
    docs.fillSpan();
    docs.retainRange(0, maxDoc - 1);
    retainLiveDocs(docs);
  }

  private void retainLiveDocs(DocSet docs) {
    docs.narrowSpan(startBlock, endBlock);
    if (liveDocs != null) {
      docs.intersectWords(liveDocs);
    }
    if (sharedView != null) {
      sharedView.removeDeletedDocs(docs);
    }
  }
}
