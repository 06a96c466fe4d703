package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.WriteOptions;
import wulan.api.write.WriteItem;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/** Counts every message that a write adds to those of an idle cluster. */
class WriteMessageCountTest {
  /** The masters exchange the nodes' WAL positions five times a second while there are writes. */
  private static final String PROGRESS_KIND = "wulan.master.service.NodeProgressTable$Content";

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(3, 1));
  private final Simulation simulation = checked.simulation;
  private final List<String> sentKinds = new ArrayList<>();
  private final List<IndexMetadata> indices = new ArrayList<>();

  @Test
  void writeWithOneReplicaTakesFourMessages() {
    createIndex(1);

    assertThat(listMessagesOfEachWrite())
        .containsOnly(List.of("Ack", "Append", "WriteRequest", "WriteResponse"));
  }

  /**
   * Each replica learns of the other's fsync in a second round trip. One that does so before its
   * own fsync has ended sends one acknowledgement for both.
   */
  @Test
  void writeWithTwoReplicasTakesAtMostTenMessages() {
    createIndex(2);

    assertThat(listMessagesOfEachWrite())
        .extracting(kinds -> String.join(" ", kinds))
        .allMatch(kinds -> kinds.matches("(Ack ){3,4}(Append ){4}WriteRequest WriteResponse"));
  }

  /** The other tests ignore the kinds of periodic messages, so this one counts those. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void writesAddNoMessageOfAPeriodicKind(int replicaCount) {
    createIndex(replicaCount);
    simulation.runFor(Nanos.ofSeconds(60));
    List<String> idleKinds = List.copyOf(sentKinds);
    sentKinds.clear();

    int writeCount = 600;
    for (int i = 0; i < writeCount; i++) {
      sendWrite(checked.cluster.listMasters().getFirst().getProcess());
      simulation.runFor(Nanos.ofSeconds(60) / writeCount);
    }

    assertThat(sentKinds)
        .filteredOn(Set.copyOf(idleKinds)::contains)
        .hasSizeLessThan(idleKinds.size() + writeCount / 20);
    assertThat(sentKinds).filteredOn(PROGRESS_KIND::equals).hasSizeLessThanOrEqualTo(5 * 60);
  }

  /**
   * Returns the sorted kinds of message of the first write of each master to the shard, and of one
   * after a minute.
   */
  private List<List<String>> listMessagesOfEachWrite() {
    simulation.runFor(Nanos.ofSeconds(60));
    Set<String> idleKinds = new HashSet<>(sentKinds);
    idleKinds.add(PROGRESS_KIND);
    List<List<String>> messages = new ArrayList<>();
    for (long idleNanos : List.of(Nanos.ofSeconds(1), Nanos.ofSeconds(60))) {
      for (SimulatedNode coordinator : checked.cluster.listMasters()) {
        simulation.runFor(idleNanos);
        sentKinds.clear();

        sendWrite(coordinator.getProcess());
        simulation.runFor(Nanos.ofMillis(500));

        messages.add(
            sentKinds.stream().filter(kind -> !idleKinds.contains(kind)).sorted().toList());
      }
    }
    return messages;
  }

  private void sendWrite(NodeProcess process) {
    byte[] source = Json.toBytes(Json.createObject().put("flag", 1));
    checked.documents.sendItems(
        process,
        indices.getFirst(),
        List.of(
            new WriteItem("listing", null, new WriteItem.Index(source), WriteItem.Condition.NONE)),
        WriteOptions.DEFAULT);
  }

  private void createIndex(int replicaCount) {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", 1, replicaCount, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    simulation.runFor(Nanos.ofSeconds(10));
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              String kind = MessageKinds.computeKind(message);
              sentKinds.add(kind.contains(".replication.") ? kind.replaceAll(".*[.$]", "") : kind);
              return true;
            });
  }
}
