package wulan.simulator.history;

import java.util.Set;
import wulan.api.search.SearchResponse;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/** An answered search for all documents of one index. */
public final class SearchCall extends ClientCall {
  private final boolean partialResultsAllowed;
  private final SearchResponse response;
  private final Set<ShardId> staleShards;

  /** In {@code staleShards}, the search may have missed acknowledged writes. */
  public SearchCall(
      IndexMetadata index,
      long startTick,
      long endTick,
      boolean partialResultsAllowed,
      SearchResponse response,
      Set<ShardId> staleShards) {
    super(index, startTick);
    this.partialResultsAllowed = partialResultsAllowed;
    this.response = response;
    this.staleShards = staleShards;
    setEndTick(endTick);
  }

  public boolean isPartialResultsAllowed() {
    return partialResultsAllowed;
  }

  public SearchResponse getResponse() {
    return response;
  }

  /** Returns whether only completed refreshes bind what the search saw of {@code shardId}. */
  public boolean mayBeStale(ShardId shardId) {
    return staleShards.contains(shardId);
  }

  @Override
  public String toString() {
    return "search (%s, ticks %d to %d, failures %s)"
        .formatted(getIndex().name(), getStartTick(), getEndTick(), response.failures());
  }
}
