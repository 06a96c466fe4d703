package wulan.engine.query;

import java.io.IOException;
import java.util.Collection;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;

/**
 * The rewritten form of a pattern or a set of terms with a constant score. Unlike Lucene's, it
 * shows the original query to the executor.
 */
public final class TermUnionQuery extends Query {
  public static final MultiTermQuery.RewriteMethod REWRITE =
      new MultiTermQuery.RewriteMethod() {
        @Override
        public Query rewrite(IndexSearcher searcher, MultiTermQuery query) {
          return new TermUnionQuery(query);
        }
      };

  private final MultiTermQuery query;

  private TermUnionQuery(MultiTermQuery query) {
    this.query = query;
  }

  public static Query createSetQuery(String field, Collection<BytesRef> terms) {
    if (terms.stream().allMatch(term -> term.length <= Automata.MAX_STRING_UNION_TERM_LENGTH)) {
      return new TermInSetQuery(REWRITE, field, terms);
    }
    return new TermInSetQuery(REWRITE, field, terms) {
      /** Lucene describes the set by an automaton, which it cannot build for such a long term. */
      @Override
      public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(field)) {
          visitor.consumeTerms(
              this, terms.stream().map(term -> new Term(field, term)).toArray(Term[]::new));
        }
      }
    };
  }

  public MultiTermQuery getQuery() {
    return query;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    return MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE
        .rewrite(searcher, query)
        .createWeight(searcher, scoreMode, boost);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    query.visit(visitor.getSubVisitor(BooleanClause.Occur.FILTER, this));
  }

  @Override
  public String toString(String defaultField) {
    return query.toString(defaultField);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TermUnionQuery union && query.equals(union.query);
  }

  @Override
  public int hashCode() {
    return query.hashCode();
  }
}
