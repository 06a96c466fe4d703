package wulan.engine.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;

/**
 * The best match of one term in several fields, scored with about the same document frequency in
 * each. As in OpenSearch, a field in which the term is rarer gets a frequency that is higher by
 * one, so that the field where the term is most usual wins a tie.
 */
public final class CrossFieldTermQuery extends Query {
  record BoostedTerm(Term term, float boost) {}

  /** Identifies the query in the global statistics, also among indices with different fields. */
  record Clause(Set<String> fieldPatterns, @Nullable String analyzerName, List<String> values) {
    List<?> listProperties() {
      return List.of(new TreeSet<>(fieldPatterns), String.valueOf(analyzerName), values);
    }
  }

  private record TermEntry(BoostedTerm boosted, TermStates states) {}

  private final List<BoostedTerm> terms;
  private final float tieBreaker;
  private final Clause clause;

  CrossFieldTermQuery(List<BoostedTerm> terms, float tieBreaker, Clause clause) {
    this.clause = clause;
    this.terms = terms;
    this.tieBreaker = tieBreaker;
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    IndexReader reader = searcher.getIndexReader();
    List<TermEntry> entries = new ArrayList<>();
    long maxFrequency = reader.numDocs();
    for (BoostedTerm boosted : terms) {
      TermStates states = TermStates.build(searcher, boosted.term(), true);
      if (states.docFreq() > 0) {
        entries.add(new TermEntry(boosted, states));
        maxFrequency = Math.min(maxFrequency, reader.getSumTotalTermFreq(boosted.term().field()));
      }
    }
    entries.sort(Comparator.comparingInt(entry -> -entry.states().docFreq()));
    String clauseId = BlendedTerm.createClauseId(searcher, clause::listProperties);
    List<Query> disjuncts = new ArrayList<>();
    int previousFrequency = entries.isEmpty() ? 0 : entries.getFirst().states().docFreq();
    int blendedFrequency = (int) Math.min(maxFrequency, previousFrequency);
    for (TermEntry entry : entries) {
      Term term = entry.boosted().term();
      blendedFrequency += entry.states().docFreq() < previousFrequency ? 1 : 0;
      previousFrequency = entry.states().docFreq();
      int frequency =
          (int)
              Math.min(maxFrequency, Math.min(blendedFrequency, reader.getDocCount(term.field())));
      TermStates blended = new TermStates(searcher.getTopReaderContext());
      for (LeafReaderContext leaf : reader.leaves()) {
        var supplier = entry.states().get(leaf);
        TermState state = supplier == null ? null : supplier.get();
        if (state != null) {
          blended.register(state, leaf.ord);
        }
      }
      blended.accumulateStatistics(frequency, Math.max(frequency, entry.states().totalTermFreq()));
      disjuncts.add(
          Compilation.applyBoost(
              new BlendedTerm(term, blended, clauseId), entry.boosted().boost()));
    }
    return new DisjunctionMaxQuery(disjuncts, tieBreaker);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    for (BoostedTerm boosted : terms) {
      if (visitor.acceptField(boosted.term().field())) {
        visitor.getSubVisitor(Occur.SHOULD, this).consumeTerms(this, boosted.term());
      }
    }
  }

  @Override
  public String toString(String defaultField) {
    return "cross_fields(" + terms + ")";
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CrossFieldTermQuery query
        && terms.equals(query.terms)
        && clause.equals(query.clause)
        && tieBreaker == query.tieBreaker;
  }

  @Override
  public int hashCode() {
    return Objects.hash(terms, tieBreaker);
  }
}
