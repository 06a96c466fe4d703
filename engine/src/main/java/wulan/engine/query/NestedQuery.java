package wulan.engine.query;

import java.io.IOException;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.join.ScoreMode;
import org.apache.lucene.search.join.ToParentBlockJoinQuery;
import org.jspecify.annotations.Nullable;

/** A block join that shows its child query to visitors, so that highlighters find its terms. */
public final class NestedQuery extends ToParentBlockJoinQuery {
  private final @Nullable String parentPath;
  private final ScoreMode scoreMode;

  /** A null {@code parentPath} is the top level. */
  NestedQuery(Query childQuery, @Nullable String parentPath, ScoreMode scoreMode) {
    super(childQuery, NestedDocuments.getLevelBits(parentPath), scoreMode);
    this.parentPath = parentPath;
    this.scoreMode = scoreMode;
  }

  public boolean matchesTopLevel() {
    return parentPath == null;
  }

  boolean usesChildScores() {
    return scoreMode != ScoreMode.None;
  }

  NestedQuery withChildQuery(Query childQuery) {
    return new NestedQuery(childQuery, parentPath, scoreMode);
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    Query rewritten = getChildQuery().rewrite(searcher);
    return rewritten == getChildQuery() ? this : withChildQuery(rewritten);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    getChildQuery().visit(visitor.getSubVisitor(BooleanClause.Occur.MUST, this));
  }
}
