package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import wulan.api.document.WriteOptions;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.fault.MessageKinds;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.settings.Settings;

/** Counts the messages of single requests on 400 data nodes, where no cache of a peer is warm. */
class FullCountMessageTest {
  private static final int DATA_NODE_COUNT = 400;
  private static final int SHARD_COUNT = 100;

  /** A new index has groups of 10 shards. */
  private static final int MAX_FAN_OUT = SHARD_COUNT / 10;

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(DATA_NODE_COUNT, 3));
  private final Simulation simulation = checked.simulation;
  private final List<String> sentKinds = new ArrayList<>();
  private final List<Integer> hitCounts = new ArrayList<>();
  private final List<IndexMetadata> indices = new ArrayList<>();

  @Test
  void writeTakesFourMessagesAndSearchTwoForEachGroup() {
    createIndex();
    simulation.runFor(Nanos.ofSeconds(6));
    Set<String> idleKinds = new HashSet<>(sentKinds);
    idleKinds.add("wulan.master.service.NodeProgressTable$Content");

    for (int i = 0; i < 10; i++) {
      NodeProcess process = checked.cluster.listDataNodes().get(37 * i).getProcess();
      String id = "listing-" + i;
      assertThat(
              listMessages(
                  idleKinds,
                  () ->
                      checked.documents.indexDocuments(
                          process, indices.getFirst(), List.of(id), WriteOptions.DEFAULT)))
          .isSubsetOf("Ack", "Append", "WriteRequest", "WriteResponse")
          .hasSizeBetween(2, 4);
      assertThat(listMessages(idleKinds, () -> sendSearch(process)))
          .containsOnly("ShardsRequest", "ShardsResponse")
          .hasSizeLessThanOrEqualTo(2 * MAX_FAN_OUT);
    }

    assertThat(checked.documents.takeFailures()).isEmpty();
    assertThat(hitCounts).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
  }

  /** Returns the kinds of the messages that {@code request} adds to those of an idle cluster. */
  private List<String> listMessages(Set<String> idleKinds, Runnable request) {
    sentKinds.clear();
    request.run();
    simulation.runFor(Nanos.ofMillis(150));
    return sentKinds.stream()
        .filter(kind -> !idleKinds.contains(kind))
        .map(kind -> kind.replaceAll(".*[.$]", ""))
        .toList();
  }

  private void sendSearch(NodeProcess process) {
    SearchRequest request =
        new SearchRequest(
            new SearchScope(List.of("listings"), IndexOptions.DEFAULT, List.of(), Preference.NONE),
            SearchBody.createBody(
                Query.MATCH_ALL, new HitsRequest(0, 20, List.of(), false, FetchOptions.DEFAULT)),
            SearchRequest.DEFAULT_TIMEOUT_NANOS,
            false,
            false);
    process
        .services()
        .getSearchCoordinator()
        .executeSearch(
            request,
            Callback.createCallback(
                response -> hitCounts.add(response.hits().hits().size()),
                failure -> {
                  throw failure;
                }));
  }

  private void createIndex() {
    simulation.getNetwork().setEncodingMessages(false);
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", SHARD_COUNT, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    simulation.runFor(Nanos.ofSeconds(2));
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              sentKinds.add(MessageKinds.computeKind(message));
              return true;
            });
  }
}
