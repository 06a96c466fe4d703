package wulan.simulator.history;

import wulan.api.search.SearchResponse;
import wulan.state.IndexMetadata;

/** An answered search for all documents of one index. */
public final class SearchCall extends ClientCall {
  private final boolean partialResultsAllowed;
  private final SearchResponse response;

  public SearchCall(
      IndexMetadata index,
      long startTick,
      long endTick,
      boolean partialResultsAllowed,
      SearchResponse response) {
    super(index, startTick);
    this.partialResultsAllowed = partialResultsAllowed;
    this.response = response;
    setEndTick(endTick);
  }

  public boolean isPartialResultsAllowed() {
    return partialResultsAllowed;
  }

  public SearchResponse getResponse() {
    return response;
  }

  @Override
  public String toString() {
    return "search (%s, ticks %d to %d, failures %s)"
        .formatted(getIndex().name(), getStartTick(), getEndTick(), response.failures());
  }
}
