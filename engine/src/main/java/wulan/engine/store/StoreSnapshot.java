package wulan.engine.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocLookup;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.StoredRecord;
import wulan.engine.store.segment.TailSegment;
import wulan.engine.store.shared.MemberStore;
import wulan.engine.store.shared.ShardFeed;
import wulan.engine.store.value.ValueFileSet;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.Invariants;

/** The views of a store's segments at one refresh. Its references are those of the segment list. */
final class StoreSnapshot implements ShardSnapshot {

  private final ShardFeed feed;
  private final SegmentList segments;
  private final List<SegmentView> views;
  private final List<SegmentView> leafViews;

  /** The first document of each of {@link #leafViews}. */
  private final int[] docBases;

  private final long visibleSeqNo;
  private final int maxDoc;

  /** Created on first use, so that a refresh that nobody searches costs no readers. */
  private volatile @Nullable IndexReader reader;

  private volatile @Nullable Object attachment;

  StoreSnapshot(ShardFeed feed, SegmentList segments, List<SegmentView> views, long visibleSeqNo) {
    this.feed = feed;
    this.segments = segments;
    this.views = views;
    this.visibleSeqNo = visibleSeqNo;
    leafViews = new ArrayList<>(views.size());
    int[] bases = new int[views.size()];
    int docCount = 0;
    for (SegmentView view : views) {
      if (view.getLiveDocCount() > 0) {
        bases[leafViews.size()] = docCount;
        leafViews.add(view);
        docCount += view.content().docCount();
      }
    }
    maxDoc = docCount;
    docBases = Arrays.copyOf(bases, leafViews.size());
  }

  private StoreSnapshot(StoreSnapshot whole, List<SegmentView> leafViews) {
    feed = whole.feed;
    segments = whole.segments;
    views = whole.views;
    visibleSeqNo = whole.visibleSeqNo;
    maxDoc = whole.maxDoc;
    docBases = whole.docBases;
    this.leafViews = leafViews;
  }

  List<SegmentView> getViews() {
    return views;
  }

  MemberStore.ShardState toShardState() {
    return new MemberStore.ShardState(segments, views, getVisibleSeqNo(), this);
  }

  boolean tryRetain() {
    return segments.tryRetain();
  }

  ValueFileSet getValues() {
    return segments.getValues();
  }

  /** The size is {@code fileBytes} and an estimate of the file that the tail will become. */
  ShardStore.Stats computeStats(long fileBytes) {
    return new ShardStore.Stats(
        views.stream().mapToLong(SegmentView::getLiveWriteCount).sum(),
        leafViews.stream().mapToLong(SegmentView::deletedDocCount).sum(),
        fileBytes
            + views.stream()
                .filter(view -> view.segment() instanceof TailSegment)
                .mapToLong(view -> view.content().sizeBytes())
                .sum());
  }

  @Override
  public IndexReader getReader() {
    IndexReader result = reader;
    return result != null ? result : createReader();
  }

  private synchronized IndexReader createReader() {
    IndexReader result = reader;
    if (result == null) {
      IndexReader[] leaves = new IndexReader[leafViews.size()];
      try {
        for (int index = 0; index < leaves.length; index++) {
          leaves[index] = leafViews.get(index).openReader();
        }

      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      result = SegmentReader.combineLeaves(leaves);
      reader = result;
    }
    return result;
  }

  @Override
  public int getMaxDoc() {
    return maxDoc;
  }

  @Override
  public long getVisibleSeqNo() {
    return visibleSeqNo;
  }

  @Override
  public @Nullable FixedBitSet getRootDocuments(LeafReaderContext leaf) {
    return leafViews.get(leaf.ord).content().rootDocs();
  }

  @Override
  public String getId(LeafReaderContext leaf, int doc) throws IOException {
    return readDocument(leaf.docBase + doc, null).header().id();
  }

  @Override
  public long getSeqNo(LeafReaderContext leaf, int doc) throws IOException {
    SegmentView view = leafViews.get(leaf.ord);
    return view.getIndexSource()
        .getSeqNos()
        .readValue(Objects.checkIndex(doc, view.content().docCount()));
  }

  @Override
  public DocLookup startRootLookup(long seqNo) throws IOException {
    return startRootLookup(seqNo, 0);
  }

  private DocLookup startRootLookup(long seqNo, int firstLeaf) throws IOException {
    for (int leaf = firstLeaf; leaf < docBases.length; leaf++) {
      Column seqNos = leafViews.get(leaf).getIndexSource().getSeqNos();
      if (seqNo >= seqNos.getMinValue() && seqNo <= seqNos.getMaxValue()) {
        return new RootLookup(seqNo, leaf, seqNos.startLookup(seqNo));
      }
    }
    throw new IllegalStateException("no document has the seqNo " + seqNo);
  }

  @Override
  public ShardFeed getFeed() {
    return feed;
  }

  @Override
  public boolean mayHaveIgnoredValues(int doc) throws IOException {
    return leafViews
        .get(ReaderUtil.subIndex(doc, docBases))
        .getIndexSource()
        .mayHaveIgnoredValues();
  }

  @Override
  public StoredDocument readDocument(int doc, @Nullable ValueSelector selector) throws IOException {
    int leafIndex = ReaderUtil.subIndex(Objects.checkIndex(doc, maxDoc), docBases);
    Segment segment = leafViews.get(leafIndex).segment();
    int segmentDoc = doc - docBases[leafIndex];
    if (selector == null) {
      return new StoredDocument(
          segment.readRecord(segment.getRootRecord(segmentDoc), false).getHeader(), null);
    }
    StoredRecord record = segment.readDocument(segmentDoc);
    return new StoredDocument(
        record.getHeader(), record.readRequestedSource(segments.getValues(), selector).json());
  }

  @Override
  public <T> T getAttachment(Class<T> type, Function<ShardSnapshot, T> factory) {
    Object result = attachment;
    if (result == null) {
      result = factory.apply(this);
      attachment = result;
    }
    return type.cast(result);
  }

  @Override
  public ShardSnapshot restrictDocuments(List<FixedBitSet> liveDocsByLeaf) {
    return new StoreSnapshot(
        this,
        IntStream.range(0, leafViews.size())
            .mapToObj(leaf -> leafViews.get(leaf).restrictDocuments(liveDocsByLeaf.get(leaf)))
            .toList());
  }

  @Override
  public boolean hasSealedTail() {
    return views.stream()
        .anyMatch(view -> view.segment() instanceof TailSegment tail && tail.isSealed());
  }

  @Override
  public long estimateLiveDocsBytes() {
    return leafViews.stream()
        .filter(view -> view.deletedDocCount() > 0)
        .mapToLong(view -> view.content().docCount() / Byte.SIZE)
        .sum();
  }

  @Override
  public void retainReference() {
    segments.retainSegments();
  }

  @Override
  public void close() {
    segments.close();
  }

  /** Converts the first document of a block in one leaf to its top-level one in the reader. */
  private final class RootLookup implements DocLookup {
    private final long seqNo;
    private final int leaf;
    private final DocLookup firstDoc;

    /** The result of {@link #firstDoc}, once {@link #recordStep} is positive. */
    private int doc;

    private int recordStep;

    RootLookup(long seqNo, int leaf, DocLookup firstDoc) {
      this.seqNo = seqNo;
      this.leaf = leaf;
      this.firstDoc = firstDoc;
    }

    @Override
    public boolean takeStep(@Nullable Prefetcher prefetcher) {
      if (recordStep == 0) {
        if (firstDoc.takeStep(prefetcher)) {
          return true;
        }
        doc = firstDoc.findDoc();
      }
      // The caller reads the document next.
      int step = recordStep++;
      return prefetcher != null
          && doc >= 0
          && leafViews.get(leaf).segment() instanceof DiskSegment file
          && file.prefetchDocument(doc, step, prefetcher);
    }

    @Override
    public int findDoc() {
      doc = recordStep > 0 ? doc : firstDoc.findDoc();
      if (doc < 0) {
        // The bounds of a column can be wider than its values.
        try {
          return startRootLookup(seqNo, leaf + 1).findDoc();
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
      SegmentView view = leafViews.get(leaf);
      FixedBitSet rootDocs = view.content().rootDocs();
      int rootDoc = rootDocs == null ? doc : rootDocs.nextSetBit(doc);
      Invariants.checkInvariant(view.isSingleDocLive(rootDoc), "a requested document must be live");
      return docBases[leaf] + rootDoc;
    }
  }
}
