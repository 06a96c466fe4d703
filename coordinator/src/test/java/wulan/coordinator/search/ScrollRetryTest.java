package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.context.ContextId;
import wulan.coordinator.search.protocol.ContextMessages;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Rpc;

/** A scroll returns each hit once or fails, however its requests are delayed and repeated. */
class ScrollRetryTest {
  private static final long KEEP_ALIVE_NANOS = Nanos.ofSeconds(600);
  private static final int PAGE_SIZE = 25;

  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 9})
  void refusesAnOutdatedOrUnknownIdWithoutAdvancing(long pageNumber) {
    ContextId id = openScroll();
    for (long number = 0; number < 4; number++) {
      assertPage(readPageAfter(id, number), number + 1);
    }
    assertConflict(id, pageNumber);
    assertConflict(id, pageNumber);
    assertPage(readPageAfter(id, 4), 5);
  }

  @Test
  void ignoresDelayedRequestsWithTheFirstId() {
    cluster.allowFirstScrollIdReuse();
    ContextId id = openScroll();
    for (int number = 1; number < 6; number++) {
      assertPage(readPageAfter(id, 0), number);
    }
    for (long number = 1; number < 8; number++) {
      assertPage(readPageAfter(id, number), number + 1);
    }
  }

  @Test
  void failsAClientThatRepeatsTheFirstIdAndThenSendsALaterOne() {
    cluster.allowFirstScrollIdReuse();
    ContextId id = openScroll();
    readPageAfter(id, 0);
    assertConflict(id, ContextId.parsePageNumber(readPageAfter(id, 0).contextId()));
  }

  @ParameterizedTest(name = "delivery reports lost: {0}")
  @ValueSource(booleans = {false, true})
  void refusesTheFirstIdAfterItsPageWasDelivered(boolean reportsLost) {
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> !(reportsLost && message instanceof ContextMessages.Delivery));
    ContextId id = openScroll();
    assertPage(readPageAfter(cluster.nodes.getFirst(), id, 0, false), 1);

    assertConflict(id, 0);
    assertConflict(id, 0);

    assertPage(readPageAfter(id, 1), 2);
  }

  @Test
  void acceptsTheFirstIdAgainAfterItsClientDisconnected() {
    ContextId id = openScroll();
    readPageAfter(cluster.nodes.getFirst(), id, 0, true);

    assertPage(readPageAfter(id, 0), 1);
    assertPage(readPageAfter(id, 1), 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void givesARetryThePageThatIsStillBeingSearched(long pageNumber) {
    ContextId id = openScroll();
    if (pageNumber > 0) {
      readPageAfter(id, 0);
    }
    cluster.nodes.forEach(node -> node.searchNanos = Nanos.ofMillis(900));
    Node forwarder = cluster.nodes.getFirst();
    forwarder
        .runtime
        .getLane(Lane.Kind.DATA)
        .scheduler()
        .executeTask(
            () ->
                forwarder.coordinator.continueScroll(
                    id,
                    pageNumber,
                    KEEP_ALIVE_NANOS,
                    () -> false,
                    Callback.createCallback(_ -> {}, _ -> {})));
    cluster.simulation.runFor(Nanos.ofMillis(400));

    assertPage(readPageAfter(id, pageNumber), pageNumber + 1);
    assertPage(readPageAfter(id, pageNumber + 1), pageNumber + 2);
  }

  @Test
  void releasesUnusedReadersSoonAfterTheOpeningTimeout() {
    dropRenewals();
    SearchRequest page = createPageRequest(PAGE_SIZE);
    SearchRequest scroll =
        new SearchRequest(
            page.scope(), page.body(), SearchRequest.DEFAULT_TIMEOUT_NANOS, false, false);
    cluster
        .getClientNode()
        .<SearchResponse>callCoordinator(
            (coordinator, callback) -> coordinator.openScroll(scroll, KEEP_ALIVE_NANOS, callback));

    cluster.simulation.runFor(SearchRequest.DEFAULT_TIMEOUT_NANOS);
    assertThat(cluster.nodes)
        .anySatisfy(node -> assertThat(node.readerReferenceCount).isPositive());
    cluster.simulation.runFor(Nanos.ofSeconds(31));
    assertThat(cluster.nodes).allSatisfy(node -> assertThat(node.readerReferenceCount).isZero());
  }

  @Test
  void keepsTheReadersAfterTheFirstRenewalsAreLost() {
    Cancellable loss = dropRenewals();
    ContextId id = openScroll();
    cluster.simulation.runFor(Nanos.ofSeconds(20));
    loss.cancelTask();
    cluster.simulation.runFor(Nanos.ofSeconds(500));

    assertPage(readPageAfter(id, 0), 1);
    cluster.simulation.runFor(KEEP_ALIVE_NANOS + Nanos.ofSeconds(1));
    assertThat(cluster.nodes).allSatisfy(node -> assertThat(node.readerReferenceCount).isZero());
  }

  @Test
  void answersWithARetryableStatusWhileTheNodeOfTheScrollIsOffline() {
    ContextId id = openScroll();
    cluster.markOffline(cluster.getClientNode());
    assertThatThrownBy(() -> readPageAfter(id, 0))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(503));
  }

  @Test
  void failsAScrollWhoseOpeningRequestReachesARestartedNode() {
    List<SearchMessages.ShardsRequest> openings = new ArrayList<>();
    List<Node> receivers = new ArrayList<>();
    Cancellable recorder =
        cluster
            .simulation
            .getNetwork()
            .addFilter(
                (_, destination, message) -> {
                  if (message instanceof Rpc.Call call
                      && call.request() instanceof SearchMessages.ShardsRequest request
                      && request.contextId() == 0) {
                    openings.add(request);
                    cluster.nodes.stream()
                        .filter(node -> node.machine.getAddress().equals(destination))
                        .forEach(receivers::add);
                  }
                  return true;
                });
    cluster.simulation.getNetwork().setEncodingMessages(false);
    ContextId id = openScroll();
    recorder.cancelTask();
    Node restarted = cluster.restartNode(receivers.getFirst());
    cluster
        .getClientNode()
        .runtime
        .getLane(Lane.Kind.SEARCH)
        .scheduler()
        .executeTask(
            () ->
                cluster
                    .getClientNode()
                    .runtime
                    .getLane(Lane.Kind.SEARCH)
                    .rpc()
                    .callNode(
                        restarted.machine.getAddress(),
                        openings.getFirst(),
                        Nanos.ofSeconds(1),
                        Callback.createCallback(_ -> {}, _ -> {})));
    cluster.simulation.runFor(Nanos.ofSeconds(1));

    assertThat(restarted.readerReferenceCount).isZero();
    assertThatThrownBy(() -> readPageAfter(id, 0)).hasMessageContaining("shards fail");
  }

  @Test
  void refusesAPageWhileTheNodeOfTheScrollHasNoStateLease() {
    ContextId id = openScroll();
    cluster.getClientNode().leaseExpired = true;
    assertThatThrownBy(() -> readPageAfter(cluster.nodes.getFirst(), id, 0, false))
        .hasMessageContaining("state lease");

    cluster.getClientNode().leaseExpired = false;
    assertPage(readPageAfter(cluster.nodes.getFirst(), id, 0, false), 1);
  }

  private Cancellable dropRenewals() {
    return cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof SearchMessages.RenewContext
                    || (message instanceof Rpc.Call call
                        && call.request() instanceof SearchMessages.ShardsRequest request
                        && request.contextId() != 0
                        && request.operation() instanceof SearchMessages.OpenContext)));
  }

  private ContextId openScroll() {
    SearchResponse page =
        cluster
            .getClientNode()
            .callCoordinator(
                (coordinator, callback) ->
                    coordinator.openScroll(
                        createPageRequest(PAGE_SIZE), KEEP_ALIVE_NANOS, callback));
    return ContextId.parseId(page.contextId());
  }

  private SearchResponse readPageAfter(ContextId id, long pageNumber) {
    return readPageAfter(cluster.getClientNode(), id, pageNumber, false);
  }

  private static SearchResponse readPageAfter(
      Node node, ContextId id, long pageNumber, boolean disconnected) {
    return node.callCoordinator(
        (coordinator, callback) ->
            coordinator.continueScroll(
                id, pageNumber, KEEP_ALIVE_NANOS, () -> disconnected, callback));
  }

  private void assertPage(SearchResponse page, long expectedNumber) {
    assertThat(ContextId.parsePageNumber(page.contextId())).isEqualTo(expectedNumber);
    assertThat(page.hits().hits())
        .map(hit -> hit.content().id())
        .isEqualTo(cluster.listExpectedIds(List.of(), (int) expectedNumber * PAGE_SIZE, PAGE_SIZE));
  }

  private void assertConflict(ContextId id, long pageNumber) {
    assertThatThrownBy(() -> readPageAfter(id, pageNumber))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(409));
  }
}
