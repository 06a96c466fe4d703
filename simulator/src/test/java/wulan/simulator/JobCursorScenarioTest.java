package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.query.Query;
import wulan.api.write.WriteItem;
import wulan.coordinator.search.SearchScope;
import wulan.jobs.JobAction;
import wulan.jobs.JobParameters;
import wulan.replication.job.CursorRecord;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.index.IndexMetadata;
import wulan.state.job.Job;
import wulan.state.settings.Settings;

/** The size of the records that hold the cursors of jobs. */
class JobCursorScenarioTest {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(90);

  @Test
  void recordOfOneBatchDoesNotGrowWithTheSourceShards() {
    CheckedCluster checked = new CheckedCluster(new Simulation(1), ClusterShape.createShape(1, 1));
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    NodeProcess node = checked.cluster.listDataNodes().getFirst().getProcess();
    List<IndexMetadata> copies = new ArrayList<>();
    checked.admin.createIndex(
        node, checked.admin.describeIndex("source", 100, 0, Settings.EMPTY), _ -> {});
    checked.admin.createIndex(
        node, checked.admin.describeIndex("copy", 1, 0, Settings.EMPTY), copies::add);
    checked.waitUntilGreen(_ -> true);
    WriteItem.Index action = new WriteItem.Index(Json.toBytes(Json.createObject()));
    List<DocumentWrite> writes =
        IntStream.range(0, 500)
            .mapToObj(
                i ->
                    new DocumentWrite(
                        "source", "id" + i, null, action, WriteItem.Condition.NONE, false))
            .toList();
    checked.simulation.<List<WriteOutcome>>awaitResult(
        done ->
            node.executeTask(
                () ->
                    node.services()
                        .getDocumentCoordinator()
                        .writeDocuments(writes, WriteOptions.DEFAULT, done)),
        TIMEOUT_NANOS);
    JobParameters reindex =
        new JobParameters(
            new JobAction.Copy(
                "copy", SourceFilter.ALL, false, JobAction.VersionType.UNSET, "keep", false, null),
            SearchScope.createScope(List.of("source")),
            Query.MATCH_ALL,
            List.of(),
            1000,
            Long.MAX_VALUE,
            1,
            false,
            true,
            1,
            Long.MAX_VALUE,
            TIMEOUT_NANOS);

    checked.simulation.<Job>awaitResult(
        done ->
            node.executeTask(
                () ->
                    node.services()
                        .getJobService()
                        .startJob(reindex, Double.POSITIVE_INFINITY, false, done)),
        TIMEOUT_NANOS);

    String record =
        node.engine()
            .findStore(new ShardId(copies.getFirst().uuid(), 0))
            .getAppliedDocuments()
            .get(CursorRecord.ID)
            .routing();
    assertThat(record.length()).as("the length of the last batch's record").isLessThan(1000);
  }
}
