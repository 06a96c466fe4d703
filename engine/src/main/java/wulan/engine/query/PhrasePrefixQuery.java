package wulan.engine.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** A phrase whose last position matches the shard's first terms that start with a prefix. */
public final class PhrasePrefixQuery extends Query {
  private final NavigableMap<Integer, List<Term>> termsByPosition;
  private final int slop;
  private final int expansionCount;

  PhrasePrefixQuery(
      NavigableMap<Integer, List<Term>> termsByPosition, int slop, int expansionCount) {
    this.termsByPosition = termsByPosition;
    this.slop = slop;
    this.expansionCount = Math.min(expansionCount, IndexSearcher.getMaxClauseCount());
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    Terms terms = MultiTerms.getTerms(searcher.getIndexReader(), getField());
    if (terms == null) {
      return Compilation.MATCH_NONE;
    }
    TermsEnum iterator = terms.iterator();
    Set<Term> expansions = new LinkedHashSet<>();
    for (Term prefix : termsByPosition.lastEntry().getValue()) {
      addExpansions(iterator, prefix, expansionCount, expansions);
    }
    if (expansions.isEmpty()) {
      return Compilation.MATCH_NONE;
    }
    NavigableMap<Integer, List<Term>> expanded = new TreeMap<>(termsByPosition);
    expanded.put(termsByPosition.lastKey(), List.copyOf(expansions));
    return Phrases.createMultiPhraseQuery(expanded, slop);
  }

  /** Adds the first terms with {@code prefix}, until {@code expansions} has {@code maxCount}. */
  static void addExpansions(TermsEnum iterator, Term prefix, int maxCount, Set<Term> expansions)
      throws IOException {
    BytesRef term =
        iterator.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END ? null : iterator.term();
    while (term != null
        && StringHelper.startsWith(term, prefix.bytes())
        && expansions.size() < maxCount) {
      expansions.add(new Term(prefix.field(), term));
      term = iterator.next();
    }
  }

  /** Returns a query with the same positions and no limit on expansions, for highlighting. */
  public Query toSpanQuery() {
    List<SpanQuery> clauses = new ArrayList<>();
    termsByPosition.forEach(
        (position, terms) -> {
          Function<Term, SpanQuery> factory =
              position.equals(termsByPosition.lastKey())
                  ? term -> new SpanMultiTermQueryWrapper<>(new PrefixQuery(term))
                  : SpanTermQuery::new;
          clauses.add(new SpanOrQuery(terms.stream().map(factory).toArray(SpanQuery[]::new)));
        });
    int gapCount = termsByPosition.lastKey() - termsByPosition.firstKey() + 1 - clauses.size();
    return clauses.size() == 1
        ? clauses.getFirst()
        : new SpanNearQuery(clauses.toArray(SpanQuery[]::new), slop + gapCount, slop == 0);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    if (visitor.acceptField(getField())) {
      for (List<Term> terms : termsByPosition.headMap(termsByPosition.lastKey()).values()) {
        visitor.consumeTerms(this, terms.toArray(Term[]::new));
      }
      visitor.visitLeaf(this);
    }
  }

  @Override
  public String toString(String defaultField) {
    return "phrase_prefix(" + termsByPosition + ")~" + slop;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PhrasePrefixQuery query
        && termsByPosition.equals(query.termsByPosition)
        && slop == query.slop
        && expansionCount == query.expansionCount;
  }

  @Override
  public int hashCode() {
    return Objects.hash(termsByPosition, slop, expansionCount);
  }

  private String getField() {
    return termsByPosition.lastEntry().getValue().getFirst().field();
  }
}
