package wulan.engine.store.tail;

import java.util.Map;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermLookup;
import wulan.engine.vector.VectorColumn;

/**
 * The documents that a {@link TailIndex} had at one time. The first access to a field can invert
 * it. Thread-safe without volatile fields: each cached object has only final fields, and a lost
 * race repeats a lookup.
 */
final class TailView implements SegmentIndex {
  private static final TailField.View MISSING_FIELD = new TailField.View(null, null, null);

  /** {@code views} has the fields that have been read, by their numbers in {@code layout}. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record FieldCache(TailIndex.Layout layout, TailField.@Nullable View[] views) {}

  private final TailIndex index;
  private final Map<String, VectorColumn> vectorColumns;
  private final int docCount;
  private @Nullable FieldCache cache;
  private volatile @Nullable FieldInfos fieldInfos;

  TailView(TailIndex index, Map<String, VectorColumn> vectorColumns, int docCount) {
    this.index = index;
    this.vectorColumns = vectorColumns;
    this.docCount = docCount;
  }

  TailIndex getIndex() {
    return index;
  }

  private TailField.View getField(String name) {
    FieldCache known = cache;
    if (known == null) {
      TailIndex.Layout layout = index.getLayout();
      known = new FieldCache(layout, new TailField.View[layout.logs().size()]);
      cache = known;
    }
    int number = known.layout.numbers().findNumber(name);
    if (number == known.views.length) {
      return MISSING_FIELD;
    }
    TailField.View view = known.views[number];
    if (view == null) {
      view = index.readField(known.layout.logs().get(number), docCount);
      known.views[number] = view;
    }
    return view;
  }

  @Override
  public int getMaxDoc() {
    return docCount;
  }

  @Override
  public FieldInfos getFieldInfos() {
    FieldInfos infos = fieldInfos;
    if (infos == null) {
      infos = index.getFieldInfos(docCount);
      fieldInfos = infos;
    }
    return infos;
  }

  @Override
  public @Nullable Column findColumn(String field) {
    return getField(field).values();
  }

  @Override
  public @Nullable Column findNorms(String field) {
    return getField(field).norms();
  }

  @Override
  public Map<String, VectorColumn> getVectorColumns() {
    return vectorColumns;
  }

  @Override
  public TermLookup startLookup(String field, BytesRef term) {
    TailTerms terms = getField(field).terms();
    return terms == null ? TermLookup.EMPTY : new TailTerms.Lookup(terms, term);
  }

  @Override
  public @Nullable Terms findTerms(String field) {
    return getField(field).terms();
  }
}
