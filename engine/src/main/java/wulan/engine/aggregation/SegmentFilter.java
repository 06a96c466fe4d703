package wulan.engine.aggregation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.plan.QueryPlan;

/** A query that an aggregation evaluates on sets of top-level documents. */
public final class SegmentFilter {
  private final Query query;
  private final IndexSchema schema;
  private @Nullable QueryPlan plan;
  private @Nullable Segment boundSegment;

  public SegmentFilter(Query query, IndexSchema schema) {
    this.query = query;
    this.schema = schema;
  }

  /** Returns the query's plan, bound to the shard of {@code segment}. */
  public QueryPlan bindPlan(Segment segment) throws IOException {
    boolean isNewShard = boundSegment == null || boundSegment.shard() != segment.shard();
    boundSegment = segment;
    if (plan == null) {
      plan =
          new QueryPlan(
              query,
              false,
              null,
              schema,
              _ -> requireNonNull(boundSegment).searcherFactory().get());
    }
    if (isNewShard) {
      plan.bindShard(segment.shard());
    }
    return plan;
  }
}
