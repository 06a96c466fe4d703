package wulan.coordinator.search.context;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.protocol.SearchMessages.IndexShards;
import wulan.coordinator.search.protocol.SearchMessages.OpenContext;
import wulan.coordinator.search.protocol.SearchMessages.RenewContext;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;

/**
 * Keeps the readers of one scroll or point in time open on their nodes. A renewal is repeated until
 * its node answers. Search loop only.
 */
final class ReaderLeases {
  /** A lease is renewed once it ends less than this long after its context. */
  static final long MIN_GRACE_NANOS = Nanos.ofSeconds(30);

  /** A renewal adds this much more, so that most pages of a scroll need none. */
  private static final long RENEWAL_MARGIN_NANOS = Nanos.ofSeconds(10);

  private static final long RENEWAL_TIMEOUT_NANOS = Nanos.ofSeconds(5);
  private static final long RETRY_DELAY_NANOS = Nanos.ofSeconds(1);

  private static final class Lease {
    final SearchPeer peer;

    /** Any one of the node's shards; the renewal applies to all of them. */
    final IndexShards shard;

    long confirmedEndNanos = Long.MIN_VALUE;
    boolean renewing;

    Lease(SearchPeer peer, SearchTargets.Shard shard) {
      SearchTargets.Index index = shard.index();
      this.peer = peer;
      this.shard =
          new IndexShards(
              index.metadata().uuid(), index.firstOrdinal(), null, new int[] {shard.number()});
    }
  }

  private final Lane lane;
  private final long contextId;
  private final Map<SearchPeer, Lease> leasesByPeer = new LinkedHashMap<>();
  private long requiredEndNanos;
  private boolean closed;

  /** The nodes that have responded while the context opens; null once it is open. */
  private @Nullable Set<SearchPeer> respondingPeers = new LinkedHashSet<>();

  ReaderLeases(Lane lane, long contextId) {
    this.lane = lane;
    this.contextId = contextId;
  }

  /**
   * Releases the readers of {@code peer} unless the context can use them. A release before the
   * response could overtake the opening, which is asynchronous on the node.
   */
  void recordOpenResponse(SearchPeer peer) {
    if (respondingPeers != null) {
      respondingPeers.add(peer);
    } else if (closed
        || leasesByPeer.keySet().stream()
            .noneMatch(
                leased -> leased.getNode().getAddress().equals(peer.getNode().getAddress()))) {
      releaseReaders(peer);
    }
  }

  /** Keeps the readers that {@code targets} use, and releases those of the other nodes. */
  void acquireLeases(SearchTargets targets) {
    for (SearchTargets.Shard shard : targets.shards()) {
      SearchPeer peer = targets.contextPeers().get(shard.getOrdinal());
      if (peer != null) {
        leasesByPeer.computeIfAbsent(peer, _ -> new Lease(peer, shard));
      }
    }
    Set<SearchPeer> peers = requireNonNull(respondingPeers);
    respondingPeers = null;
    peers.forEach(this::recordOpenResponse);
  }

  /** Keeps the readers for at least {@code keepAliveNanos} from now. */
  void extendLeases(long keepAliveNanos) {
    requiredEndNanos = lane.scheduler().getNanos() + keepAliveNanos + MIN_GRACE_NANOS;
    leasesByPeer.values().forEach(this::renewLease);
  }

  /** Releases the readers. Those of a node that misses the message expire. */
  void closeLeases() {
    closed = true;
    leasesByPeer.keySet().forEach(this::releaseReaders);
  }

  private void releaseReaders(SearchPeer peer) {
    lane.network().sendMessage(peer.getNode().getAddress(), new RenewContext(contextId, 0));
  }

  private void renewLease(Lease lease) {
    if (closed || lease.renewing || lease.confirmedEndNanos >= requiredEndNanos) {
      return;
    }
    lease.renewing = true;
    long endNanos = requiredEndNanos + RENEWAL_MARGIN_NANOS;
    OpenContext operation =
        new OpenContext(contextId, Math.max(1, endNanos - lane.scheduler().getNanos()), false);
    Runnable renewAgain =
        () -> {
          lease.renewing = false;
          renewLease(lease);
        };
    lane.rpc()
        .callNode(
            lease.peer.getNode().getAddress(),
            new ShardsRequest(
                List.of(lease.shard), contextId, 0, RENEWAL_TIMEOUT_NANOS, operation, 0, null, 0),
            RENEWAL_TIMEOUT_NANOS,
            Callback.createCallback(
                _ -> {
                  // If the node no longer has the readers, the next search reports that.
                  lease.confirmedEndNanos = endNanos;
                  renewAgain.run();
                },
                _ -> lane.scheduler().scheduleTask(RETRY_DELAY_NANOS, renewAgain)));
  }
}
