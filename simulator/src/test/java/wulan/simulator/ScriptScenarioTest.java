package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.script.Script;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.master.service.MasterService;
import wulan.replication.ReplicationOptions;
import wulan.replication.testing.StoreModel;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.fault.MessageKinds;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/** A scripted update takes effect once, although its response is lost and its primary fails. */
class ScriptScenarioTest {
  private static final int CLIENT_COUNT = 8;
  private static final int REQUEST_COUNT = 400;
  private static final String SLOW_LOOP =
      "int sum = 0; for (int i = 0; i < 100000; i++) { sum += i } ";

  private final List<WriteResult.Success> results = new ArrayList<>();
  private CheckedCluster checked;

  /** The scripts of the clients with a lower index are too slow to run in a batch. */
  private int slowClientCount;

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "4, 3", "5, 3", "6, 8"})
  void eightClientsMake400IncrementsAcrossAFailover(long seed, int slowClientCount) {
    this.slowClientCount = slowClientCount;
    startCluster(seed);
    for (int client = 0; client < CLIENT_COUNT; client++) {
      sendIncrements(client, REQUEST_COUNT / CLIENT_COUNT);
    }
    checked.simulation.runUntil(() -> results.size() >= REQUEST_COUNT / 4, Nanos.ofSeconds(10));
    assertThat(results).hasSizeLessThan(REQUEST_COUNT / 2);
    failPrimaryWithLostResponses(() -> {});
    checked.waitUntilAnswered();

    assertThat(
            results.stream().map(result -> Json.parseJson(result.source()).path("views").asLong()))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(1, REQUEST_COUNT).boxed().toList());
    assertThat(results.getLast().version()).isLessThanOrEqualTo(REQUEST_COUNT);
    assertThat(results.getLast().primaryTerm()).isGreaterThan(results.getFirst().primaryTerm());
  }

  @Test
  void retriedDeleteOfAScriptIsReportedAsADelete() {
    startCluster(1);
    sendIncrements(0, 1);
    checked.waitUntilAnswered();

    failPrimaryWithLostResponses(() -> sendScript(0, "ctx.op = 'delete'", results::add));
    checked.waitUntilAnswered();

    assertThat(results.getLast().kind()).isEqualTo(WriteResult.Kind.DELETED);
    assertThat(results.getLast().version()).isEqualTo(2);
  }

  private void startCluster(long seed) {
    checked =
        new CheckedCluster(
            new Simulation(seed),
            new ClusterShape(
                3,
                3,
                false,
                1,
                ReplicationOptions.DEFAULT,
                StoreModel.FREE,
                MasterService.DEFAULT_ENTRIES_PER_SNAPSHOT));
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        getCoordinator(0), checked.admin.describeIndex("listings", 1, 1, Settings.EMPTY), _ -> {});
    checked.waitUntilGreen(_ -> true);
  }

  /** The primary commits the pending writes, but no coordinator learns that from it. */
  private void failPrimaryWithLostResponses(Runnable sender) {
    Cancellable loss =
        checked
            .simulation
            .getNetwork()
            .addFilter(
                (_, _, message) -> !MessageKinds.computeKind(message).endsWith("WriteResponse"));
    sender.run();
    checked.simulation.runFor(Nanos.ofMillis(50));
    ShardRouting routing =
        checked.checker.getLatestState().getIndex("listings").shards().getFirst();
    checked.cluster.listDataNodes().stream()
        .filter(
            node ->
                node.getProcess()
                    .getIdentity()
                    .id()
                    .equals(routing.findAllocation(routing.primaryAllocationId()).nodeId()))
        .findFirst()
        .orElseThrow()
        .getMachine()
        .killProcess();
    loss.cancelTask();
  }

  private void sendIncrements(int client, int remainingCount) {
    sendScript(
        client,
        (client < slowClientCount ? SLOW_LOOP : "") + "ctx._source.views++",
        result -> {
          results.add(result);
          if (remainingCount > 1) {
            sendIncrements(client, remainingCount - 1);
          }
        });
  }

  private void sendScript(int client, String source, Consumer<WriteResult.Success> onSuccess) {
    WriteItem.Update update =
        WriteItem.Update.createScripted(
            new Script(source, null),
            Json.toBytes(Json.createObject().put("views", 0)),
            true,
            SourceFilter.ALL);
    DocumentWrite write =
        new DocumentWrite("listings", "counter", null, update, WriteItem.Condition.NONE, false);
    NodeProcess process = getCoordinator(client);
    checked.history.<List<WriteOutcome>>sendRequest(
        process,
        "write",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .writeDocuments(List.of(write), WriteOptions.DEFAULT, callback),
        Callback.createCallback(
            outcomes -> {
              assertThat(outcomes.getFirst().result()).isInstanceOf(WriteResult.Success.class);
              onSuccess.accept((WriteResult.Success) outcomes.getFirst().result());
            },
            failure -> {
              throw new AssertionError(failure);
            }));
  }

  private NodeProcess getCoordinator(int client) {
    return checked
        .cluster
        .listMasters()
        .get(client % checked.cluster.listMasters().size())
        .getProcess();
  }
}
