package wulan.state.admin;

import java.util.List;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/** Asks the master which indices have too few replicas to spread their measured search load. */
@Since(4)
@TypeId(6492)
public record ReplicaAdviceRequest() implements Request<ReplicaAdviceRequest.Response> {
  /**
   * The advice for one index.
   *
   * @param relativeLoad the load that the index alone puts on each of its nodes, as a multiple of
   *     the mean node's load
   */
  public record Advice(IndexUuid index, double relativeLoad, int recommendedReplicaCount) {}

  /**
   * The advice, for the busiest index first.
   *
   * @param measured whether this master has measured the search load
   */
  @Since(4)
  @TypeId(6493)
  public record Response(boolean measured, List<Advice> advice) implements Message {}
}
