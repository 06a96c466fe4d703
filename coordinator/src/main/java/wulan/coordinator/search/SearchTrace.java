package wulan.coordinator.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchProfile;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResponse;
import wulan.state.node.NodeInfo;

/**
 * The times of one search and all its attempts, for its profile and the slow-query log. Search loop
 * only.
 */
public final class SearchTrace {
  /** The parts of {@link SearchProfile}. */
  public enum Phase {
    QUEUE,
    QUERY,
    FETCH,
    AGGREGATION
  }

  /** A search with many groups of inner hits can send far more requests than anyone reads. */
  private static final int MAX_PROFILED_REQUEST_COUNT = 1_000;

  private final long[] nanosByPhase = new long[Phase.values().length];
  private @Nullable Phase phase;
  private long phaseStartNanos;
  private @Nullable NodeInfo slowestNode;
  private long slowestNanos;
  private long maxStateVersion;

  /** Null unless the search is profiled. */
  private @Nullable List<SearchProfile.NodeRequest> nodeRequests;

  public void enableProfile() {
    nodeRequests = new ArrayList<>();
  }

  /** Ends the current phase, if any. */
  public void enterPhase(Phase nextPhase, long nowNanos) {
    if (phase != null) {
      nanosByPhase[phase.ordinal()] += nowNanos - phaseStartNanos;
    }
    phase = nextPhase;
    phaseStartNanos = nowNanos;
  }

  /** Records that {@code node} has been silent for, or has answered after, {@code waitNanos}. */
  public void recordWait(NodeInfo node, long waitNanos) {
    if (slowestNode == null || waitNanos > slowestNanos) {
      slowestNode = node;
      slowestNanos = waitNanos;
    }
  }

  public void recordResponse(
      NodeInfo node, Supplier<String> shards, long roundTripNanos, ShardsResponse response) {
    recordWait(node, roundTripNanos);
    maxStateVersion = Math.max(maxStateVersion, response.stateVersion());
    if (nodeRequests != null && nodeRequests.size() < MAX_PROFILED_REQUEST_COUNT) {
      nodeRequests.add(
          new SearchProfile.NodeRequest(
              node.getId().toString(),
              node.name(),
              shards.get(),
              roundTripNanos,
              response.queueNanos(),
              response.serviceNanos()));
    }
  }

  /** Returns the name of the node for which the search has waited longest, or an empty text. */
  String getSlowestNodeName() {
    return slowestNode == null ? "" : slowestNode.name();
  }

  /** Returns the highest version of the states with whose mappings the nodes have searched. */
  long getMaxStateVersion() {
    return maxStateVersion;
  }

  long getSlowestNanos() {
    return slowestNanos;
  }

  public boolean isProfiled() {
    return nodeRequests != null;
  }

  /** Returns the times until {@code nowNanos}. Only a profiled search lists its requests. */
  public SearchProfile createProfile(long nowNanos) {
    if (phase != null) {
      enterPhase(phase, nowNanos);
    }
    return new SearchProfile(
        nanosByPhase[Phase.QUEUE.ordinal()],
        nanosByPhase[Phase.QUERY.ordinal()],
        nanosByPhase[Phase.FETCH.ordinal()],
        nanosByPhase[Phase.AGGREGATION.ordinal()],
        nodeRequests == null ? List.of() : List.copyOf(nodeRequests));
  }
}
