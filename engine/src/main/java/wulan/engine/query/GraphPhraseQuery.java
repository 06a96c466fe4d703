package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.index.Terms;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanWeight;
import org.apache.lucene.queries.spans.Spans;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Matches any phrase of a {@link PhraseGraph} as one clause. It is a span query for the scores and
 * the highlighters, and cannot be a clause of another span query.
 */
final class GraphPhraseQuery extends SpanQuery {
  private final String field;
  private final PhraseGraph graph;
  private final int slop;

  /** If positive, the last term of each phrase is a prefix for at most this many terms. */
  private final int expansionCount;

  GraphPhraseQuery(String field, PhraseGraph graph, int slop, int expansionCount) {
    this.field = field;
    this.graph = graph;
    this.slop = slop;
    this.expansionCount = expansionCount;
    if (expansionCount > 0) {
      graph.listLastTerms().forEach(prefix -> PatternQueries.checkLength(prefix.length));
    }
  }

  @Override
  public String getField() {
    return field;
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    if (expansionCount == 0) {
      return this;
    }
    Terms terms = MultiTerms.getTerms(searcher.getIndexReader(), field);
    List<BytesRef> prefixes = graph.listLastTerms();
    int maxCount =
        Math.clamp(IndexSearcher.getMaxClauseCount() / prefixes.size(), 1, expansionCount);
    Map<BytesRef, List<BytesRef>> expansionsByPrefix = new HashMap<>();
    for (BytesRef prefix : prefixes) {
      Set<Term> expansions = new LinkedHashSet<>();
      if (terms != null) {
        PhrasePrefixQuery.addExpansions(
            terms.iterator(), new Term(field, prefix), maxCount, expansions);
      }
      expansionsByPrefix.put(prefix, expansions.stream().map(Term::bytes).toList());
    }
    return new GraphPhraseQuery(
        field,
        graph.expandLastTerms(prefix -> requireNonNull(expansionsByPrefix.get(prefix))),
        slop,
        0);
  }

  @Override
  public SpanWeight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    Map<Term, TermStates> statesByTerm = new LinkedHashMap<>();
    if (scoreMode.needsScores()) {
      for (Term term : listTerms()) {
        statesByTerm.put(term, TermStates.build(searcher, term, true));
      }
    }
    return new SpanWeight(this, searcher, statesByTerm, boost) {
      @Override
      public void extractTermStates(Map<Term, TermStates> destination) {
        destination.putAll(statesByTerm);
      }

      @Override
      public @Nullable Spans getSpans(LeafReaderContext context, Postings requiredPostings)
          throws IOException {
        Terms terms = context.reader().terms(field);
        return terms == null
            ? null
            : new GraphPhraseSpans(
                field, graph, slop, terms.iterator(), requiredPostings.getRequiredPostings());
      }

      @Override
      public boolean isCacheable(LeafReaderContext context) {
        return true;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    if (visitor.acceptField(field)) {
      visitor.consumeTerms(this, listTerms());
      if (expansionCount > 0) {
        // The unified highlighter drops the tokens that no term or pattern of the query matches.
        QueryVisitor prefixVisitor = visitor.getSubVisitor(Occur.SHOULD, this);
        for (BytesRef prefix : graph.listLastTerms()) {
          new PrefixQuery(new Term(field, prefix)).visit(prefixVisitor);
        }
      }
    }
  }

  private Term[] listTerms() {
    return graph.listTerms().stream().map(term -> new Term(field, term)).toArray(Term[]::new);
  }

  @Override
  public String toString(String defaultField) {
    return "graph_phrase(" + List.of(listTerms()) + ")~" + slop;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof GraphPhraseQuery query
        && field.equals(query.field)
        && graph.equals(query.graph)
        && slop == query.slop
        && expansionCount == query.expansionCount;
  }

  @Override
  public int hashCode() {
    return Objects.hash(field, graph, slop, expansionCount);
  }
}
