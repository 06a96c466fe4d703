package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.protocol.DelegationMessages.CoordinateSearch;
import wulan.coordinator.search.protocol.DelegationMessages.ReadLoopLag;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Rpc;
import wulan.simulation.CpuModel;
import wulan.state.index.IndexOptions;

/** The searches and the readiness of a coordinator that is short of CPU time. */
class SearchDelegationTest {
  private static final CpuModel STARVED = CpuModel.createStarved(100_000, Nanos.ofMillis(120));

  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);
  private final Node client = cluster.getClientNode();
  private final List<Node> dataNodes =
      cluster.nodes.subList(0, SimulatedSearchCluster.DATA_NODE_COUNT);

  /** The types of the requests that {@link #client} has sent. */
  private final List<Class<?>> sentTypes = new ArrayList<>();

  @BeforeEach
  void recordRequests() {
    cluster.nodes.forEach(
        node -> node.runtime.getFormat().raiseVersion(1, FormatVersions.getLatest()));
    cluster
        .simulation
        .getNetwork()
        .addDelayRule(
            (from, _, message) -> {
              if (from.equals(client.machine.getAddress()) && message instanceof Rpc.Call call) {
                sentTypes.add(call.request().getClass());
              }
              return 0;
            });
  }

  private static SearchRequest createRequest(String preference) {
    SearchRequest page = SimulatedSearchCluster.createPageRequest(20);
    return new SearchRequest(
        new SearchScope(
            List.of(), IndexOptions.DEFAULT, List.of(), Preference.parsePreference(preference)),
        page.body(),
        page.timeoutNanos(),
        false,
        false,
        null,
        new SearchCaller("", "", "", false),
        false);
  }

  private void checkSearch(String preference) {
    SearchResponse response = client.searchShards(createRequest(preference));
    assertThat(response.hits().hits())
        .extracting(hit -> hit.content().id())
        .isEqualTo(cluster.listExpectedIds(List.of(), 0, 20));
  }

  private void searchForSeconds(int seconds) {
    long endNanos = cluster.simulation.getNanos() + Nanos.ofSeconds(seconds);
    while (cluster.simulation.getNanos() < endNanos) {
      checkSearch("");
      cluster.simulation.runFor(Nanos.ofMillis(10));
    }
  }

  private void starveClient() {
    client.machine.setCpuModel(STARVED);
    searchForSeconds(3);
    sentTypes.clear();
  }

  @Test
  void starvedNodeDelegatesAndShedsClientsUntilItRecovers() {
    starveClient();
    searchForSeconds(5);
    assertThat(sentTypes).containsOnly(CoordinateSearch.class, ReadLoopLag.class);
    assertThat(client.coordinator.shouldShedClients()).isTrue();
    assertThat(dataNodes).noneMatch(node -> node.coordinator.shouldShedClients());

    client.machine.setCpuModel(CpuModel.FREE);
    cluster.simulation.runFor(Nanos.ofSeconds(6));
    sentTypes.clear();
    searchForSeconds(1);
    assertThat(sentTypes).doesNotContain(CoordinateSearch.class, ReadLoopLag.class);
    assertThat(client.coordinator.shouldShedClients()).isFalse();
  }

  @Test
  void readinessProbesAloneDetectStarvation() {
    client.machine.setCpuModel(STARVED);
    for (int count = 0; count < 3; count++) {
      var _ = client.coordinator.shouldShedClients();
      cluster.simulation.runFor(Nanos.ofSeconds(1));
    }

    assertThat(client.coordinator.shouldShedClients()).isTrue();
  }

  @Test
  void noNodeIsStarvedIfAllAreLate() {
    cluster.nodes.forEach(node -> node.machine.setCpuModel(STARVED));
    searchForSeconds(10);

    assertThat(sentTypes).contains(ReadLoopLag.class).doesNotContain(CoordinateSearch.class);
    assertThat(cluster.nodes).noneMatch(node -> node.coordinator.shouldShedClients());
  }

  @Test
  void blamesNoDelegateForItsOwnLag() {
    client.machine.setCpuModel(CpuModel.createStarved(100_000, Nanos.ofMillis(1500)));
    searchForSeconds(15);
    sentTypes.clear();
    searchForSeconds(30);

    assertThat(sentTypes).containsOnly(CoordinateSearch.class, ReadLoopLag.class);
  }

  @Test
  void loopWithACoreOfItsOwnIsNotStarved() {
    client.machine.setLoopsBusy(true);
    starveClient();
    searchForSeconds(3);

    assertThat(sentTypes).doesNotContain(CoordinateSearch.class, ReadLoopLag.class);
    assertThat(client.coordinator.shouldShedClients()).isFalse();
  }

  @Test
  void pauseIsNoStarvation() {
    searchForSeconds(1);
    client.machine.setLoopStalled(Lane.Kind.SEARCH, true);
    cluster.simulation.runFor(Nanos.ofSeconds(2));
    client.machine.setLoopStalled(Lane.Kind.SEARCH, false);
    searchForSeconds(2);

    assertThat(sentTypes).doesNotContain(CoordinateSearch.class, ReadLoopLag.class);
  }

  @Test
  void delegatesNoSearchThatPrefersTheLocalNode() {
    starveClient();
    checkSearch("_local");

    assertThat(sentTypes).contains(ShardsRequest.class).doesNotContain(CoordinateSearch.class);
  }

  @Test
  void coordinatesTheSearchItselfIfTheDelegateIsSilent() {
    starveClient();
    cluster
        .simulation
        .getNetwork()
        .addDelayRule(
            (_, _, message) ->
                message instanceof Rpc.Reply reply && reply.result() instanceof SearchResponse
                    ? Nanos.ofSeconds(60)
                    : 0);
    checkSearch("");

    assertThat(sentTypes).containsSubsequence(CoordinateSearch.class, ShardsRequest.class);
  }

  @Test
  void failsNoSearchIfADelegateIsKilled() {
    starveClient();
    dataNodes.getFirst().machine.killProcess();
    searchForSeconds(3);

    assertThat(sentTypes).contains(CoordinateSearch.class);
  }

  @Test
  void passesOnTheFailureOfAnInvalidSearch() {
    starveClient();
    dataNodes.forEach(node -> node.sortField = "missing");
    List<WulanException> failures = new ArrayList<>();
    client.coordinator.executeSearch(
        createRequest(""), Callback.createCallback(_ -> {}, failures::add));
    cluster.simulation.runFor(Nanos.ofSeconds(2));

    assertThat(failures).extracting(failure -> failure.getFailure().status()).containsExactly(400);
    assertThat(sentTypes).doesNotContain(ShardsRequest.class);
  }
}
