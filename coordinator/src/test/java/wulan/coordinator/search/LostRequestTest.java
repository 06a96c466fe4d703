package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.runtime.FailureKind;
import wulan.runtime.WulanException;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;

/** A search is complete while every node is healthy, however its calls are reported as lost. */
class LostRequestTest {
  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  /** An overloaded node can handle a relayed probe before the call that it asks about. */
  @ParameterizedTest
  @ValueSource(ints = {4, 6, 10})
  void includesEveryShardAfterEachRequestWasLostRepeatedly(int lossCount) {
    AtomicInteger requestCount = new AtomicInteger();
    dropRequests(
        request -> containsFirstShard(request) && requestCount.incrementAndGet() <= lossCount);

    SearchResponse response = cluster.getClientNode().searchShards(createRequest());

    assertThat(response.failures()).isEmpty();
    assertThat(response.hits().hits())
        .map(hit -> hit.content().id())
        .isEqualTo(cluster.listExpectedIds(List.of(), 0, 20));
    assertThat(requestCount.get()).isGreaterThan(lossCount);
  }

  @Test
  void reportsAShardWhoseRequestsAreAllLostBeforeTheTimeout() {
    cluster.moveShardToClientNode(0);
    dropRequests(LostRequestTest::containsFirstShard);

    SearchResponse response = cluster.nodes.getFirst().searchShards(createRequest());

    assertThat(response.timedOut()).isFalse();
    assertThat(response.failures())
        .map(failure -> failure.reason().type())
        .containsExactly(Rpc.DISCONNECTED);
  }

  @Test
  void rejectsTheSearchIfOneCopyIsOverloadedAndTheRequestsToTheOtherAreLost() {
    List<SimulatedSearchCluster.Node> holders = cluster.listHolders(0);
    holders.getFirst().rejectedShards.add(0);
    NodeAddress lossyAddress = holders.getLast().machine.getAddress();
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) ->
                !(destination.equals(lossyAddress)
                    && message instanceof Rpc.Call call
                    && call.request() instanceof ShardsRequest));

    assertThatThrownBy(() -> cluster.getClientNode().searchShards(createRequest()))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(FailureKind.REJECTED));
  }

  private void dropRequests(Predicate<ShardsRequest> isDropped) {
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof Rpc.Call call
                    && call.request() instanceof ShardsRequest request
                    && isDropped.test(request)));
  }

  private static boolean containsFirstShard(ShardsRequest request) {
    return request.indices().getFirst().shardNumbers()[0] == 0;
  }

  private static SearchRequest createRequest() {
    SearchRequest page = createPageRequest(20);
    return new SearchRequest(
        page.scope(), page.body(), SearchRequest.DEFAULT_TIMEOUT_NANOS, true, false);
  }
}
