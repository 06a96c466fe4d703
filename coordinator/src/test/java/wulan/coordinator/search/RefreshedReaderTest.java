package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.document.DocumentRead;
import wulan.api.document.SourceFilter;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.document.RefreshedReader;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Nanos;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

class RefreshedReaderTest {
  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  /** {@code callCoordinator} fails after 300 simulated seconds, which is 2.5 search timeouts. */
  @Test
  void waitsOnceForAShardWhoseCopiesDoNotAnswer() {
    cluster.moveShardToClientNode(1);
    cluster.listHolders(0).forEach(holder -> holder.machine.setPaused(true));
    Node node = cluster.getClientNode();
    IndexMetadata index = node.getState().indices().values().iterator().next().metadata();
    List<String> ids =
        IntStream.range(0, 1000)
            .mapToObj(Integer::toString)
            .filter(id -> DocumentRouting.computeShardNumber(index, id) <= 1)
            .limit(20)
            .toList();
    List<DocumentRead> reads =
        ids.stream().map(id -> new DocumentRead(index.name(), id, null, true)).toList();

    List<ReadOutcome> outcomes =
        node.callCoordinator(
            (coordinator, callback) ->
                new RefreshedReader(node.runtime, node, coordinator)
                    .readDocuments(reads, Preference.NONE, callback));

    assertThat(outcomes)
        .map(outcome -> outcome.failure() == null ? 200 : outcome.failure().status())
        .containsSubsequence(504, 200, 504)
        .isEqualTo(
            ids.stream()
                .map(id -> DocumentRouting.computeShardNumber(index, id) == 0 ? 504 : 200)
                .toList());
  }

  @Test
  void returnsAMappingThatHasTheFieldsOfTheDocument() {
    cluster.simulation.getNetwork().setEncodingMessages(false);
    cluster.addField("title");
    Node node = cluster.getClientNode();
    node.outdatedState = node.getState();
    cluster.addField("color");
    cluster.simulation.scheduleEvent(Nanos.ofMillis(300), () -> node.outdatedState = null);

    ReadOutcome outcome =
        readDocument(
            new DocumentRead("listings", "1", null, SourceFilter.ALL, true), Preference.NONE);

    assertThat(outcome.index().mapping().getField("color")).isNotNull();
  }

  @Test
  void findsADocumentWhoseShardThePreferenceOmits() {
    for (String preference : List.of("_shards:0", "_shards:1")) {
      DocumentRead read = new DocumentRead("listings", "1", null, true);
      assertThat(readDocument(read, Preference.parsePreference(preference)).document()).isNotNull();
    }
  }

  private ReadOutcome readDocument(DocumentRead read, Preference preference) {
    Node node = cluster.getClientNode();
    return node.<List<ReadOutcome>>callCoordinator(
            (coordinator, callback) ->
                new RefreshedReader(node.runtime, node, coordinator)
                    .readDocuments(List.of(read), preference, callback))
        .getFirst();
  }
}
