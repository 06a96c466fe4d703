package wulan.engine.query;

import java.util.List;
import java.util.Set;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;
import wulan.api.query.Query.Range;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.Cancellation;
import wulan.engine.store.MetaFields;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.state.mapping.FieldType;

/** Queries on the fields that are not in the mapping. */
final class MetaFieldQueries {
  private static final Set<String> META_FIELDS =
      Set.of(
          MetaFields.ID,
          MetaFields.ROUTING,
          MetaFields.SEQ_NO,
          MetaFields.VERSION,
          IndexSchema.IGNORED_FIELD,
          "_index",
          "_source");

  private MetaFieldQueries() {}

  static boolean isMetaField(String path) {
    return META_FIELDS.contains(path);
  }

  static Query createTermsQuery(QueryCompiler compiler, String path, List<?> values) {
    if (path.equals("_index")) {
      for (Object value : values) {
        if (compiler.matchesIndex(value.toString())) {
          return Compilation.MATCH_ALL;
        }
        // The value was compared with every alias of the index.
        Cancellation.getCurrent().checkNow();
      }
      return Compilation.MATCH_NONE;
    } else if (path.equals(MetaFields.SEQ_NO)) {
      return NumericDocValuesField.newSlowSetQuery(
          path,
          NumericQueries.listExactValues(
              values, text -> NumericQueries.resolveInteger(FieldType.LONG, text)));
    } else if (!path.equals(MetaFields.ID)
        && !path.equals(MetaFields.ROUTING)
        && !path.equals(IndexSchema.IGNORED_FIELD)) {
      throw WulanException.createIllegalArgument(
          "term queries are not supported on field [" + path + "]");
    }
    TaskMemory.reserveBytes(values.stream().mapToLong(value -> value.toString().length()).sum());
    return TermUnionQuery.createSetQuery(
        path, values.stream().map(value -> new BytesRef(value.toString())).toList());
  }

  static Query createSeqNoRangeQuery(Range range) {
    NumericQueries.SortableRange seqNos =
        NumericQueries.resolveNumberRange(
            range, text -> NumericQueries.resolveInteger(FieldType.LONG, text));
    return seqNos.min() > seqNos.max()
        ? Compilation.MATCH_NONE
        : NumericDocValuesField.newSlowRangeQuery(MetaFields.SEQ_NO, seqNos.min(), seqNos.max());
  }

  static Query createExistsQuery(String path) {
    return switch (path) {
      case MetaFields.ROUTING, IndexSchema.IGNORED_FIELD ->
          new TermRangeQuery(path, null, null, true, true);
      case "_source" ->
          throw WulanException.createIllegalArgument("The _source field is not searchable");
      default -> Compilation.MATCH_ALL;
    };
  }
}
