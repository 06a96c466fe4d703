package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.FieldInfoFactory;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermLookup;
import wulan.engine.index.TermTable;
import wulan.engine.store.MetaFields;

/** A shard's segment with the fields of a shared index, as the input of a merge. */
final class ImportedIndex implements SegmentIndex {
  /** A column with one value for each document. */
  private final class ComputedColumn extends Column {
    private final IntToLongFunction valueFunction;

    ComputedColumn(IntToLongFunction valueFunction) {
      this.valueFunction = valueFunction;
    }

    @Override
    public int getDocCount() {
      return getMaxDoc();
    }

    @Override
    public boolean isSingleValued() {
      return true;
    }

    @Override
    public int findValueIndex(int doc) {
      return doc;
    }

    @Override
    public int getValueCount(int doc) {
      return 1;
    }

    @Override
    public long getValue(int valueIndex) {
      return valueFunction.applyAsLong(valueIndex);
    }

    @Override
    public int findNextDoc(int doc) {
      return doc < getMaxDoc() ? doc : DocIdSetIterator.NO_MORE_DOCS;
    }

    @Override
    public void retainPresent(DocSet docs) {
      docs.retainRange(0, getMaxDoc() - 1);
    }

    @Override
    public @Nullable TermTable getTerms() {
      return null;
    }
  }

  private final SegmentIndex index;
  private final int shardNumber;
  private final int slot;
  private final FieldInfos fieldInfos;

  ImportedIndex(SegmentIndex index, int shardNumber, int slot) {
    this.index = index;
    this.shardNumber = shardNumber;
    this.slot = slot;
    List<FieldInfo> infos = new ArrayList<>();
    int nextNumber = 0;
    for (FieldInfo info : index.getFieldInfos()) {
      nextNumber = Math.max(nextNumber, info.number + 1);
      if (!SharedFields.isOmitted(info.name)) {
        infos.add(info);
      }
    }
    for (String name : List.of(MetaFields.SHARED_KEY, SharedFields.SLOT)) {
      infos.add(
          FieldInfoFactory.createFieldInfo(
              name, nextNumber++, IndexOptions.NONE, false, DocValuesType.NUMERIC));
    }
    fieldInfos = new FieldInfos(infos.toArray(FieldInfo[]::new));
  }

  @Override
  public int getMaxDoc() {
    return index.getMaxDoc();
  }

  @Override
  public FieldInfos getFieldInfos() {
    return fieldInfos;
  }

  @Override
  public @Nullable Column findColumn(String field) throws IOException {
    if (field.equals(MetaFields.SHARED_KEY)) {
      Column seqNos = requireNonNull(index.findColumn(MetaFields.SEQ_NO));
      return new ComputedColumn(doc -> SharedFields.createKey(shardNumber, seqNos.readValue(doc)));
    }
    return field.equals(SharedFields.SLOT)
        ? new ComputedColumn(_ -> slot)
        : index.findColumn(field);
  }

  @Override
  public @Nullable Column findNorms(String field) throws IOException {
    return index.findNorms(field);
  }

  @Override
  public TermLookup startLookup(String field, BytesRef term) {
    return index.startLookup(field, term);
  }

  @Override
  public @Nullable Terms findTerms(String field) throws IOException {
    return index.findTerms(field);
  }

  @Override
  public boolean hasTermOrdinals() {
    return index.hasTermOrdinals();
  }
}
