package wulan.engine.column;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A constant-score query on the doc values of one field. The executor reads its parameters; Lucene
 * evaluates an equivalent query, which is built only then. Thread-safe.
 */
public final class ColumnQuery extends Query {
  /** What a document's value must satisfy. */
  public sealed interface Condition {}

  /** An inclusive range of sortable longs. */
  public record Range(long min, long max) implements Condition {}

  /** Any of at least one sortable long. */
  public record ValueSet(List<Long> values) implements Condition {}

  /** A range of terms, in which a null bound is open. */
  public record TermRange(
      @Nullable BytesRef lower,
      @Nullable BytesRef upper,
      boolean includeLower,
      boolean includeUpper)
      implements Condition {}

  /** The encoded points in a polygon. */
  public record Area(Polygon polygon) implements Condition {}

  /** The encoded points within a distance. */
  public record Circle(double latitude, double longitude, double meters) implements Condition {}

  /** The encoded points in a box. */
  public record Box(EncodedBox bounds) implements Condition {}

  /** A searcher that evaluates these queries on columns inside a clause that Lucene runs. */
  public interface Evaluator {
    /**
     * Returns a weight with the matches of {@link #createLuceneWeight}, which score {@code boost}.
     */
    Weight createColumnWeight(ColumnQuery query, ScoreMode scoreMode, float boost);
  }

  private final String field;
  private final Condition condition;
  private final Supplier<Query> luceneQueryFactory;

  /** {@code luceneQueryFactory} does not throw. */
  public ColumnQuery(String field, Condition condition, Supplier<Query> luceneQueryFactory) {
    this.field = field;
    this.condition = condition;
    this.luceneQueryFactory = luceneQueryFactory;
  }

  public String getField() {
    return field;
  }

  public Condition getCondition() {
    return condition;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    return searcher instanceof Evaluator evaluator
        ? evaluator.createColumnWeight(this, scoreMode, boost)
        : createLuceneWeight(searcher, scoreMode, boost);
  }

  /** Returns the weight of Lucene's equivalent query. That of a geo query takes 100 µs or more. */
  public Weight createLuceneWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    return searcher.rewrite(luceneQueryFactory.get()).createWeight(searcher, scoreMode, boost);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    if (visitor.acceptField(field)) {
      visitor.visitLeaf(this);
    }
  }

  @Override
  public String toString(String defaultField) {
    return field + ":" + condition;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ColumnQuery query
        && field.equals(query.field)
        && condition.equals(query.condition);
  }

  @Override
  public int hashCode() {
    return 31 * field.hashCode() + condition.hashCode();
  }
}
