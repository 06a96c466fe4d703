package wulan.coordinator.search.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.context.ContextId;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/** The requests to the node that keeps the state of a scroll or a point in time. */
public final class ContextMessages {
  /** As a keep-alive: use the context's previous one. */
  public static final long KEEP_ALIVE_UNCHANGED = -1;

  private ContextMessages() {}

  /** Whether the page for a {@link ContinueScroll} has been passed to the client. */
  public enum DeliveryStatus {
    @TypeId(0)
    PENDING,
    @TypeId(1)
    DELIVERED,
    @TypeId(2)
    LOST,
    /** The forwarding node has restarted or forgotten the request. */
    @TypeId(3)
    UNKNOWN
  }

  /** From the node that forwarded a {@link ContinueScroll}, when it ends or on request. */
  @TypeId(791)
  public record Delivery(ContextId id, long requestId, DeliveryStatus status) implements Message {}

  @TypeId(792)
  public record CheckDelivery(ContextId id, long requestId) implements Request<Delivery> {}

  /**
   * Returns the next page. With {@link #KEEP_ALIVE_UNCHANGED} the scroll is closed afterwards.
   *
   * @param pageNumber the page that the client's scroll ID came with, counted from 0
   * @param requestId identifies this request in a {@link Delivery}
   */
  @TypeId(705)
  public record ContinueScroll(ContextId id, long pageNumber, long requestId, long keepAliveNanos)
      implements Request<SearchResponse> {}

  @TypeId(706)
  public record SearchPointInTime(ContextId id, long keepAliveNanos, SearchRequest request)
      implements Request<SearchResponse> {}

  /**
   * Lists the scrolls or the points in time, or only {@code ids}; with {@code close}, closes them
   * too.
   */
  @TypeId(707)
  public record SelectContexts(boolean scrolls, @Nullable List<ContextId> ids, boolean close)
      implements Request<ContextList> {}

  public record ContextInfo(
      ContextId id, int shardCount, long creationMillis, long keepAliveNanos) {}

  @TypeId(704)
  public record ContextList(List<ContextInfo> contexts) implements Message {}
}
