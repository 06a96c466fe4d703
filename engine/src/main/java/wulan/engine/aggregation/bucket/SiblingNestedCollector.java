package wulan.engine.aggregation.bucket;

import java.io.IOException;
import java.util.List;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;

/**
 * Computes a {@code nested} whose path is not below the current level, inside an implicit {@code
 * reverse_nested} to the top level.
 */
public final class SiblingNestedCollector implements BucketCollector {
  private final CollectorGroup ancestorGroup;

  public SiblingNestedCollector(
      AggregationContext context, Aggregation aggregation, String nestedPath) {
    AggregationType type = new AggregationType.ReverseNested(null);
    ancestorGroup =
        new CollectorGroup(
            context,
            List.of(new Aggregation(aggregation.name(), type, List.of(aggregation), null)),
            nestedPath);
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    ancestorGroup.beginSegment(segment);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    ancestorGroup.collectBatch(batch);
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    return ancestorGroup.buildResults(parent).getFirst().buckets().getFirst().children().getFirst();
  }
}
