package wulan.engine.search;

import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.SearchAfter;
import wulan.api.search.SortKey;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** One sort key, compiled for one index: Lucene's form of it and the conversions of its values. */
sealed interface SortColumn
    permits SortColumn.Score,
        SortColumn.Id,
        NestedSortColumn,
        ScriptSortColumn,
        NumericSortColumn,
        KeywordSortColumn {
  SortField createSortField(ShardSnapshot snapshot);

  /** Converts a value of Lucene's comparator to a {@link Hit}'s sort value. */
  @Nullable Object toHitValue(@Nullable Object luceneValue, int shardOrdinal);

  /** Converts a hit's or a client's {@code search_after} value to one of Lucene's comparator. */
  @Nullable Object toLuceneValue(@Nullable Object value, int shardOrdinal);

  /** Rounds a client's {@code search_after} value as the field rounds a document's value. */
  default @Nullable Object roundPositionValue(@Nullable Object value) {
    return value;
  }

  /** See {@link NumericSortColumn#compareNearestKey}. Only numeric keys can differ from a value. */
  default int compareNearestKey(SearchAfter position, int keyIndex) {
    return 0;
  }

  /** Compiles {@code key}; a field that cannot be sorted on is a 400. */
  static SortColumn compileColumn(SortKey key, QueryCompiler compiler) {
    IndexSchema schema = compiler.getSchema();
    return switch (key) {
      case SortKey.Nested nested -> NestedSortColumn.compileColumn(nested, compiler);
      case SortKey.ScriptValue script -> ScriptSortColumn.compileColumn(script, compiler);
      case SortKey.Score(boolean descending) -> new Score(descending);
      case SortKey.Doc(boolean descending) -> NumericSortColumn.ofSeqNo(descending, false);
      case SortKey.ShardDoc(boolean descending) -> NumericSortColumn.ofSeqNo(descending, true);
      case SortKey.GeoDistance distance ->
          compileDistance(distance, schema.findField(distance.field()));
      case SortKey.Field field when field.field().equals(MetaFields.ID) ->
          new Id(field.descending());
      case SortKey.Field field when field.field().equals(MetaFields.SEQ_NO) ->
          NumericSortColumn.ofSeqNo(field.descending(), false);
      case SortKey.Field field when field.field().equals("_index") ->
          // No document has such a field, so each one sorts by the substitute for a missing value.
          new KeywordSortColumn(
              new SortKey.Field(
                  field.field(),
                  field.descending(),
                  SortKey.Mode.MIN,
                  compiler.getIndexName(),
                  null,
                  null),
              null);
      case SortKey.Field field -> compileField(field, compiler);
    };
  }

  private static SortColumn compileDistance(SortKey.GeoDistance key, @Nullable SchemaField field) {
    if (field == null
        ? !key.ignoreUnmapped()
        : field.getType() != FieldType.GEO_POINT || !field.hasDocValues()) {
      throw WulanException.createIllegalArgument(
          "[_geo_distance] needs a geo_point field with doc values, which ["
              + key.field()
              + "] is not");
    }
    return NumericSortColumn.ofDistance(key, field == null ? key.field() : field.getPath());
  }

  private static SortColumn compileField(SortKey.Field key, QueryCompiler compiler) {
    SchemaField field = compiler.getSchema().findField(key.field());
    FieldType type;
    if (field != null) {
      checkDocValues(field);
      type = field.getType();
    } else {
      type = key.unmappedType() == null ? null : FieldType.findByName(key.unmappedType());
    }
    if (type == null) {
      throw new WulanException(
          400,
          "query_shard_exception",
          "No mapping found for [" + key.field() + "] in order to sort on");
    } else if (type.hasSortableLongs()) {
      return NumericSortColumn.ofField(key, type, field, compiler);
    } else if (field != null && !type.hasTermValues()) {
      throw WulanException.createIllegalArgument(
          "cannot sort on field [" + key.field() + "] of type [" + type.getTypeName() + "]");
    } else if (key.numericType() != null
        || (key.mode() != SortKey.Mode.MIN && key.mode() != SortKey.Mode.MAX)) {
      throw WulanException.createIllegalArgument(
          "[numeric_type] and the modes [sum], [avg] and [median] need a numeric field, which ["
              + key.field()
              + "] is not");
    }
    return new KeywordSortColumn(key, field);
  }

  /** Throws a 400 unless {@code field} has doc values. */
  static void checkDocValues(SchemaField field) {
    if (field.getType() == FieldType.TEXT && !field.hasDocValues()) {
      throw WulanException.createIllegalArgument(
          "Text fields are not optimised for operations that require per-document field data like aggregations and sorting. Please use a keyword field instead of ["
              + field.getPath()
              + "].");
    } else if (field.getType().isContainer() || !field.hasDocValues()) {
      throw WulanException.createIllegalArgument(
          "Can't load fielddata on [" + field.getPath() + "] because it has no doc values");
    }
  }

  /** The relevance score. */
  record Score(boolean descending) implements SortColumn {
    @Override
    public SortField createSortField(ShardSnapshot snapshot) {
      return new SortField(null, SortField.Type.SCORE, !descending);
    }

    @Override
    public @Nullable Object toHitValue(@Nullable Object luceneValue, int shardOrdinal) {
      return luceneValue;
    }

    @Override
    public Object toLuceneValue(@Nullable Object value, int shardOrdinal) {
      return (float) NumericSortColumn.parseDouble(value);
    }
  }

  /** The document ID, read from the stored document. */
  record Id(boolean descending) implements SortColumn {
    @Override
    public SortField createSortField(ShardSnapshot snapshot) {
      return new SortField(
          MetaFields.ID,
          new ComputedTermComparatorSource(leaf -> doc -> new BytesRef(snapshot.getId(leaf, doc))),
          descending);
    }

    @Override
    public @Nullable Object toHitValue(@Nullable Object luceneValue, int shardOrdinal) {
      return luceneValue instanceof BytesRef term ? term.utf8ToString() : null;
    }

    @Override
    public @Nullable Object toLuceneValue(@Nullable Object value, int shardOrdinal) {
      return value == null ? null : new BytesRef(value.toString());
    }
  }
}
