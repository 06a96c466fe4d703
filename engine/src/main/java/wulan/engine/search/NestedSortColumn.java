package wulan.engine.search;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterSortedNumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.join.BitSetProducer;
import org.apache.lucene.search.join.QueryBitSetProducer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitSet;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchAfter;
import wulan.api.search.SortKey;
import wulan.engine.document.SchemaField;
import wulan.engine.index.ShardRequiredException;
import wulan.engine.query.NestedDocuments;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/**
 * A numeric sort key of top-level documents that is computed from their nested documents.
 *
 * @param children the nested documents whose values count
 */
record NestedSortColumn(NumericSortColumn column, BitSetProducer children) implements SortColumn {
  static SortColumn compileColumn(SortKey.Nested key, QueryCompiler compiler) {
    SortColumn column = SortColumn.compileColumn(key.key(), compiler);
    SchemaField object = compiler.getSchema().findField(key.path());
    if (object == null
        && key.key() instanceof SortKey.Field field
        && compiler.getSchema().findField(field.field()) == null) {
      return column; // The key has [unmapped_type], and no document has a value.
    } else if (object == null || object.getType() != FieldType.NESTED) {
      throw new WulanException(
          400,
          "query_shard_exception",
          "[nested] failed to find nested object under path [" + key.path() + "]");
    }
    if (!(column instanceof NumericSortColumn numeric)) {
      throw WulanException.createIllegalArgument(
          "[nested] sorting is supported only on numeric, date, boolean and geo_point fields");
    }
    return new NestedSortColumn(
        numeric.withReducer(),
        new QueryBitSetProducer(compiler.compileOnLevel(key.filter(), key.path())));
  }

  @Override
  public SortField createSortField(ShardSnapshot snapshot) {
    if (snapshot instanceof SharedSnapshot) {
      // The filter is rewritten by a searcher of its own, with the terms of the whole reader.
      throw new ShardRequiredException("a nested sort");
    }
    return column.createSortField(
        leaf -> {
          BitSet roots = snapshot.getRootDocuments(leaf);
          BitSet childDocs = children.getBitSet(leaf);
          return roots == null || childDocs == null
              ? DocValues.emptySortedNumeric()
              : new BlockValues(
                  DocValues.getSortedNumeric(leaf.reader(), column.path()), roots, childDocs);
        });
  }

  @Override
  public Object toHitValue(@Nullable Object luceneValue, int shardOrdinal) {
    return column.toHitValue(luceneValue, shardOrdinal);
  }

  @Override
  public Object toLuceneValue(@Nullable Object value, int shardOrdinal) {
    return column.toLuceneValue(value, shardOrdinal);
  }

  @Override
  public @Nullable Object roundPositionValue(@Nullable Object value) {
    return column.roundPositionValue(value);
  }

  @Override
  public int compareNearestKey(SearchAfter position, int keyIndex) {
    return column.compareNearestKey(position, keyIndex);
  }

  /** Gives each top-level document the values of its selected nested documents, unsorted. */
  private static final class BlockValues extends FilterSortedNumericDocValues {
    private final BitSet roots;
    private final BitSet childDocs;
    private long[] values = {};
    private int valueCount;
    private int nextIndex;
    private int rootDoc = -1;

    BlockValues(SortedNumericDocValues childValues, BitSet roots, BitSet childDocs) {
      super(childValues);
      this.roots = roots;
      this.childDocs = childDocs;
    }

    @Override
    public boolean advanceExact(int doc) throws IOException {
      nextIndex = 0;
      if (doc != rootDoc) {
        rootDoc = doc;
        valueCount = 0;
        for (int child = NestedDocuments.findBlockStart(roots, doc); child < doc; child++) {
          if (childDocs.get(child) && in.advanceExact(child)) {
            values = ArrayUtil.grow(values, valueCount + in.docValueCount());
            for (int i = 0; i < in.docValueCount(); i++) {
              values[valueCount++] = in.nextValue();
            }
          }
        }
      }
      return valueCount > 0;
    }

    @Override
    public int docValueCount() {
      return valueCount;
    }

    @Override
    public long nextValue() {
      return values[nextIndex++];
    }
  }
}
