package wulan.engine.plan;

import java.util.List;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Postings;
import wulan.engine.index.ShardRequiredException;

/**
 * One expansion of a fuzzy term in a shared index, with the postings of the shards that expand to
 * it. It is a query only so that Lucene rewrites the clauses around it, and equals only itself.
 */
final class SharedBlendedTerm extends Query implements GroupPostings {
  private final GroupTerm term;
  private final @Nullable Postings[] postingsBySegment;
  private final int[] docFreqsBySlot;

  /** A slot's element of {@code docFreqsBySlot} is 0 unless its shard expands to the term. */
  SharedBlendedTerm(GroupTerm term, @Nullable Postings[] postingsBySegment, int[] docFreqsBySlot) {
    this.term = term;
    this.postingsBySegment = postingsBySegment;
    this.docFreqsBySlot = docFreqsBySlot;
  }

  /** Returns the blended document frequency that each shard scores the term with. */
  int[] getDocFreqs() {
    return docFreqsBySlot;
  }

  @Override
  public @Nullable Postings getPostings(PlanContext context) {
    return postingsBySegment[context.segmentIndex];
  }

  @Override
  public List<GroupTerm> listTerms() {
    return List.of(term);
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    throw new ShardRequiredException("a fuzzy term that Lucene evaluates");
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return term.getTerm().toString();
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return term.getTerm().hashCode();
  }
}
