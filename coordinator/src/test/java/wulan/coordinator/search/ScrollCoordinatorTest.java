package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.DOCUMENTS_PER_SHARD;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.context.ContextId;
import wulan.coordinator.search.protocol.ContextMessages;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.network.Rpc;

class ScrollCoordinatorTest extends SearchCoordinatorFixture {
  @Test
  void opensAScrollWithinTheTimeoutOfItsSearch() {
    SearchRequest base = createRequest(0, 25, null);
    SearchRequest request =
        new SearchRequest(base.scope(), base.body(), Nanos.ofSeconds(60), true, false);
    cluster.listHolders(0).forEach(node -> node.machine.setPaused(true));
    cluster.simulation.scheduleEvent(
        Nanos.ofSeconds(40),
        () -> cluster.listHolders(0).forEach(node -> node.machine.setPaused(false)));

    SearchResponse page =
        cluster
            .getClientNode()
            .callCoordinator(
                (coordinator, callback) ->
                    coordinator.openScroll(request, KEEP_ALIVE_NANOS, callback));

    assertThat(page.hits().totalCount()).isEqualTo(SHARD_COUNT * DOCUMENTS_PER_SHARD);
  }

  @Test
  void scrollsThroughEveryHitOnceFromAnyNode() {
    cluster.allowFirstScrollIdReuse();
    SearchResponse page = openScroll();
    ContextId id = ContextId.parseId(page.contextId());
    List<String> ids = new ArrayList<>();
    for (int i = 0; !page.hits().hits().isEmpty(); i++) {
      assertThat(page.hits().totalCount()).isEqualTo(SHARD_COUNT * DOCUMENTS_PER_SHARD);
      ids.addAll(listIds(page));
      page = continueScroll(cluster.nodes.get(i % cluster.nodes.size()), id);
    }
    assertThat(ids).isEqualTo(cluster.listExpectedIds(List.of(), 0, Integer.MAX_VALUE));
    assertAllReadersReleased();
    assertThatThrownBy(() -> continueScroll(cluster.getClientNode(), id))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(404));
  }

  @ParameterizedTest(name = "delivery reports lost: {0}")
  @CsvSource({"false", "true"})
  void repeatsAScrollPageThatWasNotDelivered(boolean reportsLost) {
    cluster.allowFirstScrollIdReuse();
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> !(reportsLost && message instanceof ContextMessages.Delivery));
    SearchResponse page = openScroll();
    ContextId id = ContextId.parseId(page.contextId());
    List<Node> forwarders =
        cluster.nodes.stream().filter(node -> node != cluster.getClientNode()).toList();
    List<String> ids = new ArrayList<>();
    for (int i = 0; !page.hits().hits().isEmpty(); i++) {
      ids.addAll(listIds(page));
      Node forwarder = forwarders.get(i % forwarders.size());
      if (i % 2 == 0) {
        Cancellable replyLoss =
            cluster
                .simulation
                .getNetwork()
                .addFilter(
                    (_, _, message) ->
                        !(message instanceof Rpc.Reply reply
                            && reply.result() instanceof SearchResponse));
        assertThatThrownBy(() -> continueScroll(forwarder, id))
            .isInstanceOfSatisfying(
                WulanException.class,
                failure -> assertThat(failure.getFailure().status()).isEqualTo(503));
        replyLoss.cancelTask();
      } else {
        // The client disconnects before the response.
        forwarder.<SearchResponse>callCoordinator(
            (coordinator, callback) ->
                coordinator.continueScroll(id, 0, KEEP_ALIVE_NANOS, () -> true, callback));
      }
      page = continueScroll(forwarders.get((i + 1) % forwarders.size()), id);
    }
    assertThat(ids).isEqualTo(cluster.listExpectedIds(List.of(), 0, Integer.MAX_VALUE));
  }

  @Test
  void repeatsAScrollPageForTheScrollIdBeforeIt() {
    ContextId id = ContextId.parseId(openScroll().contextId());
    long pageNumber =
        ContextId.parsePageNumber(continueScroll(cluster.getClientNode(), id).contextId());
    List<SearchResponse> pages = new ArrayList<>();
    for (long requestedNumber : List.of(pageNumber, pageNumber, pageNumber + 1)) {
      pages.add(
          cluster
              .getClientNode()
              .callCoordinator(
                  (coordinator, callback) ->
                      coordinator.continueScroll(
                          id, requestedNumber, KEEP_ALIVE_NANOS, () -> false, callback)));
    }
    assertThat(pages)
        .map(SearchCoordinatorFixture::listIds)
        .containsExactly(
            cluster.listExpectedIds(List.of(), 50, 25),
            cluster.listExpectedIds(List.of(), 50, 25),
            cluster.listExpectedIds(List.of(), 75, 25));
  }

  @Test
  void failsAScrollThatLosesAShard() {
    ContextId id = ContextId.parseId(openScroll().contextId());
    cluster.nodes.stream()
        .filter(node -> node.searchCount > 0)
        .findFirst()
        .orElseThrow()
        .machine
        .killProcess();
    assertThatThrownBy(() -> continueScroll(cluster.getClientNode(), id))
        .hasMessageContaining("Partial shards failure");
  }

  @Test
  void refusesAScrollOrPointInTimeWithAnUnassignedShard() {
    cluster.unassignShard(4);
    assertThatThrownBy(this::openScroll).hasMessageContaining("1 of 12 shards failed");
    assertThatThrownBy(
            () ->
                cluster
                    .getClientNode()
                    .<ContextMessages.ContextInfo>callCoordinator(
                        (coordinator, callback) ->
                            coordinator.openPointInTime(
                                SearchScope.createScope(List.of()), KEEP_ALIVE_NANOS, callback)))
        .hasMessageContaining("1 of 12 shards failed");
    assertAllReadersReleased();
  }

  private SearchResponse openScroll() {
    return cluster
        .getClientNode()
        .callCoordinator(
            (coordinator, callback) ->
                coordinator.openScroll(createRequest(0, 25, null), KEEP_ALIVE_NANOS, callback));
  }

  private static SearchResponse continueScroll(Node node, ContextId id) {
    return node.callCoordinator(
        (coordinator, callback) ->
            coordinator.continueScroll(id, 0, KEEP_ALIVE_NANOS, () -> false, callback));
  }
}
