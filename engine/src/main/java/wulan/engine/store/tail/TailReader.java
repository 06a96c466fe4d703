package wulan.engine.store.tail;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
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
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** A view of the tail as a Lucene leaf. It has no cache keys, because each view is short-lived. */
final class TailReader extends LeafReader implements ArrayLeaf {
  private static final LeafMetaData METADATA =
      new LeafMetaData(Version.LATEST.major, Version.LATEST, null, false);
  private static final TailField.View MISSING_FIELD =
      new TailField.View(null, null, null, DocValuesType.NONE, null, null, null);

  private final TailIndex.View view;
  private final @Nullable FixedBitSet liveDocs;
  private final int liveCount;

  TailReader(TailIndex.View view, @Nullable FixedBitSet liveDocs, int liveCount) {
    this.view = view;
    this.liveDocs = liveDocs;
    this.liveCount = liveCount;
  }

  private TailField.View getField(String name) {
    Integer number = view.numbersByName.get(name);
    return number == null ? MISSING_FIELD : view.fields[number];
  }

  @Override
  public @Nullable Numbers getNumbers(String name) {
    ValueColumn.View values = getField(name).values();
    return values != null && values.isSingleValued() ? values.toNumbers(view.docCount) : null;
  }

  @Override
  public int @Nullable [] getOrdinals(String name) {
    TermDictionary.View dictionary = getField(name).valueTerms();
    return dictionary == null ? null : dictionary.getPermutation().getRanks();
  }

  @Override
  public @Nullable Postings getPostings(String name, BytesRef term) {
    TailTerms terms = getField(name).terms();
    return terms == null ? null : terms.findPostings(term);
  }

  @Override
  public byte @Nullable [] getNorms(String name) {
    return getField(name).normByDoc();
  }

  @Override
  public @Nullable Terms terms(String name) {
    return getField(name).terms();
  }

  @Override
  public @Nullable NumericDocValues getNormValues(String name) {
    ValueColumn.View norms = getField(name).norms();
    return norms == null ? null : TailDocValues.openNumeric(norms);
  }

  @Override
  public @Nullable NumericDocValues getNumericDocValues(String name) {
    TailField.View field = getField(name);
    return field.valuesType() == DocValuesType.NUMERIC
        ? TailDocValues.openNumeric(requireNonNull(field.values()))
        : null;
  }

  @Override
  public @Nullable SortedNumericDocValues getSortedNumericDocValues(String name) {
    TailField.View field = getField(name);
    return field.valuesType() == DocValuesType.SORTED_NUMERIC
        ? TailDocValues.openSortedNumeric(requireNonNull(field.values()))
        : null;
  }

  @Override
  public @Nullable SortedSetDocValues getSortedSetDocValues(String name) {
    TailField.View field = getField(name);
    return field.valuesType() == DocValuesType.SORTED_SET
        ? TailDocValues.openSortedSet(
            requireNonNull(field.values()), requireNonNull(field.valueTerms()))
        : null;
  }

  @Override
  public @Nullable PointValues getPointValues(String name) {
    return getField(name).points();
  }

  @Override
  public FieldInfos getFieldInfos() {
    return view.fieldInfos;
  }

  @Override
  public @Nullable Bits getLiveDocs() {
    return liveDocs;
  }

  @Override
  public int numDocs() {
    return liveCount;
  }

  @Override
  public int maxDoc() {
    return view.docCount;
  }

  @Override
  public LeafMetaData getMetaData() {
    return METADATA;
  }

  @Override
  public @Nullable BinaryDocValues getBinaryDocValues(String name) {
    return null;
  }

  @Override
  public @Nullable SortedDocValues getSortedDocValues(String name) {
    return null;
  }

  @Override
  public @Nullable DocValuesSkipper getDocValuesSkipper(String name) {
    return null;
  }

  @Override
  public @Nullable FloatVectorValues getFloatVectorValues(String name) {
    return null;
  }

  @Override
  public @Nullable ByteVectorValues getByteVectorValues(String name) {
    return null;
  }

  @Override
  public void searchNearestVectors(
      String name, float[] target, KnnCollector collector, AcceptDocs docs) {}

  @Override
  public void searchNearestVectors(
      String name, byte[] target, KnnCollector collector, AcceptDocs docs) {}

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
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  @Override
  public void checkIntegrity() {}

  @Override
  protected void doClose() {}
}
