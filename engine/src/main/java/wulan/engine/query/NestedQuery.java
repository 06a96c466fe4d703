package wulan.engine.query;

import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.join.BitSetProducer;
import org.apache.lucene.search.join.ScoreMode;
import org.apache.lucene.search.join.ToParentBlockJoinQuery;

/** A block join that shows its child query to visitors, so that highlighters find its terms. */
final class NestedQuery extends ToParentBlockJoinQuery {
  NestedQuery(Query childQuery, BitSetProducer parents, ScoreMode scoreMode) {
    super(childQuery, parents, scoreMode);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    getChildQuery().visit(visitor.getSubVisitor(BooleanClause.Occur.MUST, this));
  }
}
