package wulan.engine.aggregation;

import java.io.IOException;
import java.util.List;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;

/**
 * Computes a {@code nested} whose path is not below the current level, inside an implicit {@code
 * reverse_nested} to the top level.
 */
final class SiblingNestedCollector implements BucketCollector {
  private final CollectorGroup ancestorGroup;

  SiblingNestedCollector(AggregationContext context, Aggregation aggregation, String nestedPath) {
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
