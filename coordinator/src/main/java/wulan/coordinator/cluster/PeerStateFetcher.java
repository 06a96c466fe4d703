package wulan.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateLineage;

/**
 * Chooses the peers from which this node fetches the state versions that a master has published
 * only to other nodes. No lease requires most changes of a routing, but requests and replication
 * streams wait for them. Lease requests and replies both have their sender's position, so a version
 * spreads from any node to all. Control loop only.
 */
final class PeerStateFetcher {
  /** While a master answers, its own publication has this long to arrive. */
  private static final long MAX_LAG_NANOS = Nanos.ofSeconds(1);

  /** After a fetch that has brought no version, the next peer is asked this much later. */
  private static final long RETRY_INTERVAL_NANOS = Nanos.ofMillis(500);

  private static final long PEER_EXPIRY_NANOS = Nanos.ofSeconds(1);

  private record Peer(long version, long receivedNanos) {}

  /** The peers that can have a later version, in the order in which they are asked. */
  private final SequencedMap<NodeAddress, Peer> peers = new LinkedHashMap<>();

  /** The oldest version that a peer has reported and that this node may still lack, or 0. */
  private long missingVersion;

  private long missingSinceNanos;

  // Of the last fetch.
  private long fetchVersion = -1;
  private long fetchNanos;

  /**
   * Records the position of a member of this cluster. A position omits the versions without a
   * change, as the first of a term, so without a master an equal one is recorded too.
   */
  void recordPosition(
      NodeAddress address,
      StateLineage.Position position,
      ClusterState state,
      boolean hasMaster,
      long nowNanos) {
    StateLineage.Position localPosition = state.lineage().position();
    boolean ahead =
        position.version() > state.version() && position.generation() >= localPosition.generation();
    if (ahead || (!hasMaster && position.equals(localPosition))) {
      peers.put(address, new Peer(position.version(), nowNanos));
    }
    if (ahead && missingVersion <= state.version()) {
      missingVersion = position.version();
      missingSinceNanos = nowNanos;
    }
  }

  /** Returns the peer to fetch from now, or null. Call it once in each round of lease requests. */
  @Nullable NodeAddress selectSource(long localVersion, boolean hasMaster, long nowNanos) {
    peers.values().removeIf(peer -> nowNanos - peer.receivedNanos > PEER_EXPIRY_NANOS);
    NodeAddress source = findFirstPeerAbove(localVersion);
    if (source == null) {
      missingVersion = 0;
      source = hasMaster ? null : findFirstPeerAbove(-1);
    } else if (hasMaster
        && (missingVersion <= localVersion || nowNanos - missingSinceNanos < MAX_LAG_NANOS)) {
      return null;
    }
    if (source == null
        || (localVersion == fetchVersion && nowNanos - fetchNanos < RETRY_INTERVAL_NANOS)) {
      return null;
    }
    fetchVersion = localVersion;
    fetchNanos = nowNanos;
    peers.putLast(source, requireNonNull(peers.get(source)));
    return source;
  }

  private @Nullable NodeAddress findFirstPeerAbove(long version) {
    return peers.entrySet().stream()
        .filter(entry -> entry.getValue().version > version)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }
}
