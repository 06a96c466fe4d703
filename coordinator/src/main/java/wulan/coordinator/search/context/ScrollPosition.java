package wulan.coordinator.search.context;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.protocol.ContextMessages.Delivery;
import wulan.coordinator.search.protocol.ContextMessages.DeliveryStatus;
import wulan.runtime.WulanException;
import wulan.runtime.network.NodeAddress;
import wulan.state.settings.ClusterSettings;

/**
 * Which page of a scroll a request gets. Pages are numbered from 0, and a page is the same however
 * often it is searched. A scroll ID with a page number gets the following page, or an error. The
 * first ID has no page number, so the nodes that forwarded the last page report whether it was
 * delivered. Search loop only.
 */
final class ScrollPosition {
  /** A request that a page answered, and the node that received it from the client. */
  record Recipient(NodeAddress node, long requestId) {}

  record Page(long number, SearchRequest request) {}

  /** The page that follows the second scroll ID, which is the first one with a page number. */
  private static final long THIRD_PAGE_NUMBER = 2;

  /** The pages that a request can still get. */
  private final NavigableMap<Long, Page> pagesByNumber = new TreeMap<>();

  /** The recipients of the last page whose nodes have not reported a delivery or a loss. */
  private final Map<Long, Recipient> pendingRecipients = new LinkedHashMap<>();

  private long lastPageNumber = -1;

  /** The highest page number in the scroll ID of a request. The client has every page up to it. */
  private long confirmedPageNumber;

  /** The status of the last page, according to the recipients that are not pending. */
  private DeliveryStatus status = DeliveryStatus.DELIVERED;

  private @Nullable SearchBody firstBody;
  private Hits firstTotals = Hits.EMPTY;

  ScrollPosition(SearchRequest firstRequest) {
    // Only the slow-query log and the choice of copies need the JSON, and both precede the scroll.
    pagesByNumber.put(0L, new Page(0, firstRequest.withoutSource()));
  }

  long getLastPageNumber() {
    return lastPageNumber;
  }

  Page getFirstPage() {
    return requireNonNull(pagesByNumber.get(0L));
  }

  /** Returns the recipients that may have delivered the last page, unless one is known to have. */
  List<Recipient> listPendingRecipients() {
    return List.copyOf(pendingRecipients.values());
  }

  void recordDelivery(Delivery delivery) {
    if (delivery.status() == DeliveryStatus.PENDING
        || pendingRecipients.remove(delivery.requestId()) == null) {
      return;
    }
    if (delivery.status() != DeliveryStatus.LOST) {
      status = delivery.status();
    }
    if (status == DeliveryStatus.DELIVERED) {
      pendingRecipients.clear();
    }
  }

  /** Returns the page for a scroll ID with a positive {@code pageNumber}, or throws a 409. */
  Page selectPageAfter(long pageNumber) {
    if (pageNumber < confirmedPageNumber) {
      throw createOutdatedFailure();
    } else if (pageNumber > lastPageNumber) {
      throw createConflict("this scroll has not returned that scroll ID");
    } else if (pageNumber > confirmedPageNumber + 1) {
      throw createConflict(
          "the first scroll ID was sent more than once before this one, so the client may have"
              + " missed a page; open the scroll again");
    }
    if (confirmedPageNumber == 0) {
      // Any later page went to a delayed request with the first ID.
      lastPageNumber = pageNumber;
      pagesByNumber.tailMap(THIRD_PAGE_NUMBER, false).clear();
    }
    confirmedPageNumber = pageNumber;
    pagesByNumber.headMap(pageNumber, true).clear();
    pendingRecipients.clear();
    return requireNonNull(pagesByNumber.get(pageNumber + 1));
  }

  /**
   * Returns the page for the first scroll ID, or null if it is unknown whether the client has the
   * last page. Throws a 409 if the client has used a later ID, or can have the last page although
   * not {@code allowsReuse}. The caller has asked the {@linkplain #listPendingRecipients pending
   * recipients} since the request arrived, so one that is still pending had not answered the client
   * when the client sent the request.
   *
   * @param arrivalPageNumber {@link #getLastPageNumber} when the request arrived
   * @param allowsReuse whether the first ID also requests the pages after the second
   */
  @Nullable Page findPageForFirstId(long arrivalPageNumber, boolean allowsReuse) {
    if (confirmedPageNumber > 0 || lastPageNumber > arrivalPageNumber + 1) {
      throw createOutdatedFailure();
    } else if (lastPageNumber > arrivalPageNumber || status == DeliveryStatus.LOST) {
      return pagesByNumber.get(lastPageNumber);
    } else if (lastPageNumber > 0 && !allowsReuse) {
      throw createConflict(
          "the first scroll ID was sent again after its page had been returned; send the"
              + " [_scroll_id] of the latest response, or open the scroll again if that response"
              + " was lost. For a client that always sends the first ID, set the cluster setting ["
              + ClusterSettings.ALLOW_FIRST_SCROLL_ID_REUSE.key()
              + "] to [true]");
    }
    return status == DeliveryStatus.UNKNOWN ? null : pagesByNumber.get(lastPageNumber + 1);
  }

  /** Records the result of {@code page}, and returns the response for the client. */
  SearchResponse recordPage(
      ContextId id, Page page, @Nullable Recipient recipient, SearchResponse response) {
    List<Hit> hits = response.hits().hits();
    if (page.number() == lastPageNumber + 1) {
      advancePosition(page, hits);
      status = recipient == null ? DeliveryStatus.DELIVERED : DeliveryStatus.LOST;
    }
    if (recipient != null
        && confirmedPageNumber == 0
        && page.number() == lastPageNumber
        && status != DeliveryStatus.DELIVERED) {
      pendingRecipients.put(recipient.requestId(), recipient);
    }
    if (firstBody == null) {
      firstBody = response.body();
      firstTotals = response.hits().withHits(List.of());
    }
    // Later pages are not counted, and report the first page's total and maximum score.
    return response.withPage(
        firstBody, firstTotals.withHits(hits), id.formatScrollId(page.number()));
  }

  private void advancePosition(Page page, List<Hit> hits) {
    SearchRequest request = page.request();
    if (!hits.isEmpty()) {
      request = request.withBody(request.body().toNextPage(SearchAfter.ofHit(hits.getLast())));
    }
    // Delayed requests with the first ID can pass the page that the client asks for next.
    if (confirmedPageNumber == 0 && lastPageNumber != THIRD_PAGE_NUMBER) {
      pagesByNumber.remove(lastPageNumber);
    }
    lastPageNumber = page.number();
    pagesByNumber.put(lastPageNumber + 1, new Page(lastPageNumber + 1, request));
    pendingRecipients.clear();
  }

  private static WulanException createOutdatedFailure() {
    return createConflict("the scroll ID is outdated; send that of the latest response");
  }

  private static WulanException createConflict(String reason) {
    return new WulanException(409, "illegal_state_exception", reason);
  }
}
