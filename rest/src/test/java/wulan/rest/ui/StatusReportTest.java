package wulan.rest.ui;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wulan.rest.admin.NodeStats;
import wulan.rest.admin.WriteStalls;
import wulan.runtime.Json;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupChange;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.backup.SnapshotSpec;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeProblems;

/** Renders the warnings for conditions that a test cannot cause in a real cluster in seconds. */
class StatusReportTest {
  private static final NodeAddress ADDRESS = new NodeAddress("data-0", 9700);
  private static final NodeInfo NODE =
      new NodeInfo(
          new NodeIdentity(new NodeId(1), 1, ADDRESS),
          "data-0",
          ADDRESS,
          "",
          false,
          true,
          true,
          false);

  private final StateBuilder builder = new StateBuilder(ClusterState.EMPTY);

  @Test
  void healthyNodeHasNoWarning() {
    assertThat(renderWarnings(NODE, 500)).isEmpty();
  }

  @Test
  void warnsOfAFullDisk() {
    assertThat(renderWarnings(NODE, 50)).singleElement().asString().contains("90% full: data-0");
  }

  @Test
  void warnsOfASlowNode() {
    assertThat(renderWarnings(NODE.withSlow(true), 500))
        .singleElement()
        .asString()
        .contains("are slow", "data-0");
  }

  @Test
  void warnsOfAReplayingNode() {
    assertThat(renderWarnings(NODE.withReplaying(true), 500))
        .singleElement()
        .asString()
        .contains("replaying", "data-0");
  }

  @Test
  void warnsOfAStalledNode() {
    NodeProblems problems = new NodeProblems(false, List.of(), List.of("store"));

    assertThat(renderWarnings(NODE.withProblems(problems), 500))
        .singleElement()
        .asString()
        .contains("stalled: data-0");
  }

  @Test
  void warnsOfAFailedSnapshotPolicy() {
    SnapshotSpec spec =
        new SnapshotSpec("backups", List.of(), false, false, false, Json.createObject());
    SnapshotPolicy policy =
        new SnapshotPolicy("hourly", "", spec, "0 * * * *", "UTC", 1, 10, Long.MAX_VALUE, 0, null);
    builder.applyChange(
        new StateChange.ChangeBackups(
            new BackupChange.PutPolicy(policy.name(), policy.withLastStart(0, "disk full"))));

    assertThat(renderWarnings(NODE, 500)).singleElement().asString().contains("snapshot: hourly");
  }

  /** The disk of {@code node} has 1,000 bytes. */
  private List<String> renderWarnings(NodeInfo node, long freeBytes) {
    builder.applyChange(new StateChange.PutNode(node));
    ShardMap map = ShardMap.buildMap(builder.getState());
    NodeStats stats =
        new NodeStats(1, "25", 0, 0, 0, 0, 0, 0, 0, 0, List.of(), new Disk.Usage(1000, freeBytes));
    StatusReport report =
        new StatusReport(
            map,
            node.getId(),
            true,
            null,
            map.health(),
            new WriteStalls(0, List.of()),
            Map.of(node.getId(), new StatusCollector.AppliedVersion(0)),
            Map.of(),
            Map.of(node.getId(), stats),
            0);
    return report.renderJson().path("warnings").valueStream().map(JsonNode::asText).toList();
  }
}
