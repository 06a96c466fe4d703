package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.StoredRecord;
import wulan.engine.store.segment.TailSegment;
import wulan.engine.store.value.ValueFileSet;
import wulan.replication.Operation;
import wulan.replication.ShardStore;
import wulan.replication.source.ValueSelector;
import wulan.runtime.Invariants;

/** The views of a store's segments at one refresh. Its references are those of the segment list. */
final class StoreSnapshot implements ShardSnapshot {
  /** A hit's ID, routing and version are requested one after the other, and after its source. */
  private record RecentHeader(int leafIndex, int doc, Operation header) {}

  private final SegmentList segments;
  private final List<SegmentView> views;
  private final List<SegmentView> leafViews;
  private final long visibleSeqNo;
  private final int maxDoc;

  /** Created on first use, so that a refresh that nobody searches costs no readers. */
  private volatile @Nullable IndexReader reader;

  private volatile @Nullable Object attachment;

  /** Immutable, so a data race only repeats a read. */
  private @Nullable RecentHeader recentHeader;

  StoreSnapshot(SegmentList segments, List<SegmentView> views, long visibleSeqNo) {
    this.segments = segments;
    this.views = views;
    this.visibleSeqNo = visibleSeqNo;
    leafViews = new ArrayList<>(views.size());
    int docCount = 0;
    for (SegmentView view : views) {
      if (view.getLiveDocCount() > 0) {
        leafViews.add(view);
        docCount += view.content().docCount();
      }
    }
    maxDoc = docCount;
  }

  List<SegmentView> getViews() {
    return views;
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
      Arrays.setAll(leaves, index -> leafViews.get(index).openReader());
      try {
        result = new MultiReader(leaves);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      // The context is created lazily and without a lock, so it is created before publication.
      Invariants.checkInvariant(
          result.leaves().size() == leaves.length, "each segment must be one leaf");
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
    return readHeader(leaf, doc).id();
  }

  @Override
  public byte[] getSource(LeafReaderContext leaf, int doc, ValueSelector selector)
      throws IOException {
    return readRecord(leaf, doc, true).readSource(segments.getValues(), selector).json();
  }

  @Override
  public @Nullable String getRouting(LeafReaderContext leaf, int doc) throws IOException {
    return readHeader(leaf, doc).routing();
  }

  @Override
  public long getSeqNo(LeafReaderContext leaf, int doc) throws IOException {
    SegmentView view = leafViews.get(leaf.ord);
    return requireNonNull(view.getIndex().findColumn(MetaFields.SEQ_NO))
        .readValue(Objects.checkIndex(doc, view.content().docCount()));
  }

  @Override
  public long getPrimaryTerm(LeafReaderContext leaf, int doc) throws IOException {
    return readHeader(leaf, doc).primaryTerm();
  }

  @Override
  public long getExternalVersion(LeafReaderContext leaf, int doc) throws IOException {
    return readHeader(leaf, doc).externalVersion();
  }

  @Override
  public long getVersion(LeafReaderContext leaf, int doc) throws IOException {
    return readHeader(leaf, doc).version();
  }

  private Operation readHeader(LeafReaderContext leaf, int doc) throws IOException {
    RecentHeader recent = recentHeader;
    return recent != null && recent.leafIndex() == leaf.ord && recent.doc() == doc
        ? recent.header()
        : readRecord(leaf, doc, false).getHeader();
  }

  private StoredRecord readRecord(LeafReaderContext leaf, int doc, boolean includeHead)
      throws IOException {
    SegmentView view = leafViews.get(leaf.ord);
    int record = view.segment().getRecord(Objects.checkIndex(doc, view.content().docCount()));
    if (record == Segment.NONE) {
      throw new IllegalArgumentException("doc " + doc + " is not a top-level document");
    }
    StoredRecord stored = view.segment().readRecord(record, includeHead);
    recentHeader = new RecentHeader(leaf.ord, doc, stored.getHeader());
    return stored;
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
  public void retainReference() {
    segments.retainSegments();
  }

  @Override
  public void close() {
    segments.close();
  }
}
