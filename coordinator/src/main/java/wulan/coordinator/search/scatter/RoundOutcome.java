package wulan.coordinator.search.scatter;

import java.util.List;
import wulan.api.search.ShardFailure;
import wulan.runtime.FailureKind;

/** The end of a round. Each of its shards is in exactly one part or one failure (P5). */
public record RoundOutcome(List<NodePart> parts, List<ShardFailure> failures) {
  public boolean hasFailure(FailureKind kind) {
    for (ShardFailure failure : failures) {
      if (failure.reason().getKind() == kind) {
        return true;
      }
    }
    return false;
  }
}
