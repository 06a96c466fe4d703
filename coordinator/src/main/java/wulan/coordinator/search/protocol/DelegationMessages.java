package wulan.coordinator.search.protocol;

import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchRequest;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/** The requests of a node that is short of CPU time to the nodes that take over its searches. */
public final class DelegationMessages {
  private DelegationMessages() {}

  /** Fails if the receiver could not coordinate a search now. */
  @TypeId(781)
  @Since(5)
  public record ReadLoopLag() implements Request<LoopLag> {}

  /** {@code meanNanos} is the recent lateness of the sender's search loop. */
  @TypeId(782)
  @Since(5)
  public record LoopLag(long meanNanos) implements Message {}

  /** The receiver coordinates {@code request} itself, and never delegates it further. */
  @TypeId(783)
  @Since(5)
  public record CoordinateSearch(SearchRequest request) implements Request<SearchResponse> {}
}
