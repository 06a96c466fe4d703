package wulan.coordinator.search.context;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.protocol.ContextMessages;
import wulan.coordinator.search.protocol.ContextMessages.CheckDelivery;
import wulan.coordinator.search.protocol.ContextMessages.Delivery;
import wulan.coordinator.search.protocol.ContextMessages.DeliveryStatus;
import wulan.runtime.Callback;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;

/**
 * Records which scroll pages this node has passed to its clients. The scroll's node cannot know
 * whether its response arrived, so it moves past a page only once this node has said so. Search
 * loop only.
 */
public final class PageDeliveries {
  private static final int MAX_RECORD_COUNT = 16_384;

  private final Lane lane;
  private final SequencedMap<Long, DeliveryStatus> statuses = new LinkedHashMap<>();

  public PageDeliveries(Lane lane) {
    this.lane = lane;
    lane.rpc()
        .registerHandler(
            CheckDelivery.class,
            (_, check, reply) ->
                reply.onSuccess(
                    new Delivery(
                        check.id(),
                        check.requestId(),
                        statuses.getOrDefault(check.requestId(), DeliveryStatus.UNKNOWN))));
  }

  /**
   * Returns a callback that reports the outcome of {@code request} to {@code homeNode}, and then
   * calls {@code callback}. A page for a client that has disconnected counts as lost.
   */
  public Callback<SearchResponse> trackRequest(
      NodeAddress homeNode,
      ContextMessages.ContinueScroll request,
      BooleanSupplier isCancelled,
      Callback<SearchResponse> callback) {
    statuses.put(request.requestId(), DeliveryStatus.PENDING);
    if (statuses.size() > MAX_RECORD_COUNT) {
      statuses.pollFirstEntry();
    }
    return Callback.createCallback(
        page -> {
          reportStatus(
              homeNode,
              request,
              isCancelled.getAsBoolean() ? DeliveryStatus.LOST : DeliveryStatus.DELIVERED);
          callback.onSuccess(page);
        },
        failure -> {
          reportStatus(homeNode, request, DeliveryStatus.LOST);
          callback.onFailure(failure);
        });
  }

  private void reportStatus(
      NodeAddress homeNode, ContextMessages.ContinueScroll request, DeliveryStatus status) {
    statuses.replace(request.requestId(), status);
    lane.network().sendMessage(homeNode, new Delivery(request.id(), request.requestId(), status));
  }
}
