package wulan.master.protocol;

import java.util.List;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;

/** Committed state on its way to a node, on the state lane. */
public sealed interface Publication extends Message {
  long clusterUuid();

  /** Consecutive encoded deltas, the first of which leads to {@code firstVersion}. */
  @TypeId(513)
  record Deltas(long clusterUuid, long firstVersion, List<byte[]> deltas) implements Publication {}

  /** Tells a node to fetch a snapshot of at least {@code minVersion}, trying sources in order. */
  @TypeId(514)
  record SnapshotOffer(long clusterUuid, long minVersion, List<NodeAddress> sources)
      implements Publication {}

  /** The answer to a publication: the version that the node's data loop has seen. */
  @TypeId(512)
  record Applied(long version) implements Message {}
}
