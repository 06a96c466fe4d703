package wulan.coordinator.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchResponse;
import wulan.runtime.Message;
import wulan.runtime.Request;
import wulan.runtime.codec.TypeId;

/** The requests to the node that keeps the state of a scroll or a point in time. */
public final class ContextMessages {
  /** As a keep-alive: use the context's previous one. */
  public static final long KEEP_ALIVE_UNCHANGED = -1;

  private ContextMessages() {}

  /** Returns the next page. With {@link #KEEP_ALIVE_UNCHANGED} the scroll is closed afterwards. */
  @TypeId(705)
  public record ContinueScroll(ContextId id, long keepAliveNanos)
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
