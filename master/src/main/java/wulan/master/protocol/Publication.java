package wulan.master.protocol;

import java.util.List;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;
import wulan.state.ClusterState;

/** Committed state on its way to a node, on the state lane. */
public sealed interface Publication extends Message {
  long clusterUuid();

  /** Returns whether a large delta for every node of {@code state} can saturate a link. */
  static boolean isLargeCluster(ClusterState state) {
    return state.nodes().size() > 32;
  }

  /** Consecutive encoded deltas, the first of which leads to {@code firstVersion}. */
  @TypeId(513)
  record Deltas(long clusterUuid, long firstVersion, List<byte[]> deltas) implements Publication {}

  /** Tells a node to fetch a snapshot of at least {@code minVersion}, trying sources in order. */
  @TypeId(514)
  record SnapshotOffer(long clusterUuid, long minVersion, List<NodeAddress> sources)
      implements Publication {}

  /** Tells a node to fetch its next deltas, of about {@code byteCount}, from {@code relay}. */
  @Since(4)
  @TypeId(516)
  record RelayOffer(long clusterUuid, NodeAddress relay, long byteCount) implements Publication {}

  /** Asks a relay for the deltas after {@code version}. The response has none if it lacks them. */
  @Since(4)
  @TypeId(517)
  record RelayFetch(long clusterUuid, long version) implements Request<RelayFetch.Response> {
    @Since(4)
    @TypeId(518)
    public record Response(List<byte[]> deltas) implements Message {}
  }

  /** The answer to a {@link RelayOffer} whose relay has supplied no deltas. */
  @Since(4)
  @TypeId(519)
  record RelayFailure() implements Message {}

  /** The answer to a publication: the version that the node's data loop has seen. */
  @TypeId(512)
  record Applied(long version) implements Message {}
}
