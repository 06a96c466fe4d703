package wulan.engine.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermVectors;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;

/**
 * A {@link SegmentIndex} and its live documents as a Lucene leaf, so that Lucene's queries see the
 * same data as the executor. It has no points and no cache keys, and holds no resources.
 * Thread-safe.
 */
public final class SegmentReader extends LeafReader {
  private static final LeafMetaData METADATA =
      new LeafMetaData(Version.LATEST.major, Version.LATEST, null, false);

  /** The {@link #liveCount} of a shared segment, whose live documents only the executor knows. */
  private static final int UNKNOWN_COUNT = -1;

  private final SegmentIndex index;
  private final @Nullable LiveDocuments liveDocs;
  private final int liveCount;

  /** {@code liveDocs} is null if all documents are live. */
  public SegmentReader(SegmentIndex index, @Nullable LiveDocuments liveDocs, int liveCount) {
    this.index = index;
    this.liveDocs = liveDocs;
    this.liveCount = liveCount;
  }

  /**
   * Returns a reader of a shared segment. It has the terms of deleted documents too, and throws a
   * {@link ShardRequiredException} if it is asked which documents are live.
   */
  public static SegmentReader openShared(SegmentIndex index) {
    return new SegmentReader(index, null, UNKNOWN_COUNT);
  }

  /** Returns one reader of {@code leaves}, which can be published to other threads. */
  public static IndexReader combineLeaves(IndexReader[] leaves) {
    try {
      IndexReader reader = new MultiReader(leaves);
      // The context is created lazily and without a lock, so it is created before publication.
      Invariants.checkInvariant(
          reader.leaves().size() == leaves.length, "each segment must be one leaf");
      return reader;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the index of a leaf of a shard's reader. */
  public static SegmentIndex getIndex(LeafReaderContext leaf) {
    return ((SegmentReader) leaf.reader()).index;
  }

  /** Returns the segment of {@code leaf} with all its documents and terms. It needs no closing. */
  public static LeafReader openWithDeletedDocs(LeafReaderContext leaf) {
    return leaf.reader() instanceof SegmentReader reader && reader.liveDocs != null
        ? new SegmentReader(reader.index, null, reader.maxDoc())
        : leaf.reader();
  }

  /** Unlike a Lucene segment, reports only the terms and statistics of the live documents. */
  @Override
  public @Nullable Terms terms(String field) throws IOException {
    Terms terms = index.findTerms(field);
    return terms == null || liveDocs == null ? terms : new LiveTerms(index, field, terms, liveDocs);
  }

  /** Returns the number of live documents in {@code postings}, which are of this segment. */
  public int countLiveDocs(Postings postings) {
    return liveDocs == null ? postings.getDocFreq() : liveDocs.countDocs(postings);
  }

  @Override
  public @Nullable NumericDocValues getNormValues(String field) throws IOException {
    Column norms = index.findNorms(field);
    return norms == null ? null : ColumnDocValues.openNorms(norms);
  }

  @Override
  public @Nullable NumericDocValues getNumericDocValues(String field) throws IOException {
    return hasValuesType(field, DocValuesType.NUMERIC)
        ? ColumnDocValues.openNumeric(index.findColumn(field))
        : null;
  }

  @Override
  public @Nullable SortedNumericDocValues getSortedNumericDocValues(String field)
      throws IOException {
    return hasValuesType(field, DocValuesType.SORTED_NUMERIC)
        ? ColumnDocValues.openSortedNumeric(index.findColumn(field))
        : null;
  }

  @Override
  public @Nullable SortedSetDocValues getSortedSetDocValues(String field) throws IOException {
    return hasValuesType(field, DocValuesType.SORTED_SET)
        ? ColumnDocValues.openSortedSet(index.findColumn(field))
        : null;
  }

  private boolean hasValuesType(String field, DocValuesType type) {
    FieldInfo info = index.getFieldInfos().fieldInfo(field);
    return info != null && info.getDocValuesType() == type;
  }

  @Override
  public FieldInfos getFieldInfos() {
    return index.getFieldInfos();
  }

  @Override
  public @Nullable FixedBitSet getLiveDocs() {
    checkLiveDocsKnown();
    return liveDocs == null ? null : liveDocs.docs();
  }

  @Override
  public int numDocs() {
    checkLiveDocsKnown();
    return liveCount;
  }

  private void checkLiveDocsKnown() {
    if (liveCount == UNKNOWN_COUNT) {
      throw new ShardRequiredException("live documents");
    }
  }

  @Override
  public int maxDoc() {
    return index.getMaxDoc();
  }

  @Override
  public LeafMetaData getMetaData() {
    return METADATA;
  }

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  @Override
  public @Nullable PointValues getPointValues(String field) {
    return null;
  }

  @Override
  public @Nullable BinaryDocValues getBinaryDocValues(String field) {
    return null;
  }

  @Override
  public @Nullable SortedDocValues getSortedDocValues(String field) {
    return null;
  }

  @Override
  public @Nullable DocValuesSkipper getDocValuesSkipper(String field) {
    return null;
  }

  @Override
  public FloatVectorValues getFloatVectorValues(String field) {
    throw createVectorFailure(field);
  }

  @Override
  public ByteVectorValues getByteVectorValues(String field) {
    throw createVectorFailure(field);
  }

  @Override
  public void searchNearestVectors(
      String field, float[] target, KnnCollector collector, AcceptDocs docs) {
    throw createVectorFailure(field);
  }

  @Override
  public void searchNearestVectors(
      String field, byte[] target, KnnCollector collector, AcceptDocs docs) {
    throw createVectorFailure(field);
  }

  private static UnsupportedOperationException createVectorFailure(String field) {
    return new UnsupportedOperationException(
        "a segment has no vectors, but [" + field + "] was requested");
  }

  @Override
  public TermVectors termVectors() {
    return TermVectors.EMPTY;
  }

  @Override
  public StoredFields storedFields() {
    return new StoredFields() {
      @Override
      public void document(int doc, StoredFieldVisitor visitor) {}
    };
  }

  @Override
  public void checkIntegrity() {}

  @Override
  protected void doClose() {}
}
