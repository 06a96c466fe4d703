package wulan.engine.plan;

import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import wulan.engine.column.ColumnQuery;
import wulan.engine.query.CombinedScoreQuery;
import wulan.engine.query.KnnQuery;

/** Finds the fields by which a segment could be sorted to bring a query's matches together. */
public final class FilterFields {
  private FilterFields() {}

  /**
   * Returns the fields in which every match has one of a few values, or a point in an area. The
   * result is modifiable.
   */
  public static Set<String> findFields(Query query) {
    Set<String> fields = new HashSet<>();
    switch (query) {
      case TermQuery term -> fields.add(term.getTerm().field());
      case TermInSetQuery termSet -> fields.add(termSet.getField());
      case ColumnQuery column -> {
        boolean isNarrow =
            column.getCondition() instanceof ColumnQuery.Range(long min, long max)
                ? min == max
                : !(column.getCondition() instanceof ColumnQuery.TermRange);
        if (isNarrow) {
          fields.add(column.getField());
        }
      }
      case IndexOrDocValuesQuery either -> fields.addAll(findFields(either.getIndexQuery()));
      case ConstantScoreQuery constant -> fields.addAll(findFields(constant.getQuery()));
      case BoostQuery boosted -> fields.addAll(findFields(boosted.getQuery()));
      case CombinedScoreQuery combined -> fields.addAll(findFields(combined.getQuery()));
      case KnnQuery knn -> fields.addAll(findFields(knn.getFilter()));
      case BooleanQuery bool -> addBooleanFields(bool, fields);
      default -> {}
    }
    return fields;
  }

  private static void addBooleanFields(BooleanQuery bool, Set<String> fields) {
    Set<String> commonFields = null;
    for (BooleanClause clause : bool.clauses()) {
      if (clause.isRequired()) {
        fields.addAll(findFields(clause.query()));
      } else if (!clause.isProhibited()) {
        Set<String> clauseFields = findFields(clause.query());
        if (commonFields != null) {
          clauseFields.retainAll(commonFields);
        }
        commonFields = clauseFields;
      }
    }
    if (commonFields != null && MatcherFactory.getMinimumMatchCount(bool) > 0) {
      fields.addAll(commonFields);
    }
  }
}
