package wulan.coordinator.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.ContextMessages.Delivery;
import wulan.coordinator.search.ContextMessages.DeliveryStatus;
import wulan.runtime.NodeAddress;

/**
 * Which page of a scroll comes next. A request that repeats a failed one must get the same page
 * again, and any other must get the following page. A client that sends the latest scroll ID says
 * which it needs by the page number in that ID. For a client that keeps sending the first ID, the
 * node that forwarded the last request says whether the page was delivered. Search loop only.
 */
final class ScrollPosition {
  /** The request that the last page answered, and the node that received it from the client. */
  record Recipient(NodeAddress node, long requestId) {}

  private SearchRequest lastPageRequest;
  private SearchRequest nextPageRequest;
  private long lastPageNumber = -1;
  private @Nullable Recipient recipient;
  private DeliveryStatus status = DeliveryStatus.DELIVERED;
  private @Nullable SearchResponse firstPage;

  ScrollPosition(SearchRequest firstRequest) {
    lastPageRequest = firstRequest;
    nextPageRequest = firstRequest;
  }

  @Nullable Recipient getRecipient() {
    return recipient;
  }

  void recordDelivery(Delivery delivery) {
    if (recipient != null
        && recipient.requestId == delivery.requestId()
        && status == DeliveryStatus.PENDING) {
      status = delivery.status();
    }
  }

  /** Returns whether a client whose scroll ID has {@code pageNumber} has received the last page. */
  DeliveryStatus getStatus(long pageNumber) {
    if (pageNumber == lastPageNumber) {
      return DeliveryStatus.DELIVERED;
    }
    return pageNumber > 0 && pageNumber == lastPageNumber - 1 ? DeliveryStatus.LOST : status;
  }

  SearchRequest getRequest(boolean repeat) {
    return repeat ? lastPageRequest : nextPageRequest;
  }

  /** Records the result of {@link #getRequest}, and returns the page for the client. */
  SearchResponse recordPage(
      ContextId id, boolean repeat, @Nullable Recipient newRecipient, SearchResponse response) {
    List<Hit> hits = response.hits().hits();
    if (!repeat) {
      lastPageNumber++;
      lastPageRequest = nextPageRequest;
      if (!hits.isEmpty()) {
        nextPageRequest =
            lastPageRequest.withBody(
                lastPageRequest.body().toNextPage(SearchAfter.ofHit(hits.getLast())));
      }
    }
    recipient = newRecipient;
    status = newRecipient == null ? DeliveryStatus.DELIVERED : DeliveryStatus.PENDING;
    if (firstPage == null) {
      firstPage =
          response.withPage(response.body(), response.hits().withHits(List.of()), id.formatId());
    }
    // Later pages are not counted, and report the first page's total and maximum score.
    return response.withPage(
        firstPage.body(), firstPage.hits().withHits(hits), id.formatScrollId(lastPageNumber));
  }
}
