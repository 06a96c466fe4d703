package wulan.simulator.client;

import static wulan.simulator.check.Checks.checkCondition;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.coordinator.document.ReadOutcome;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulator.check.GuaranteeChecker;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.history.ClientHistory;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.admin.MetadataRequest.UpdateIndexSettings;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/**
 * Blocks the writes of one index at a time, and checks that no document changes from the
 * acknowledgement until the block is lifted.
 */
public final class BlockClient {
  private static final long STEP_NANOS = Nanos.ofMillis(400);
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(10);
  private static final int ID_COUNT = 12;

  private enum Phase {
    IDLE,
    BLOCKING,
    DRAINED,
    LIFTING
  }

  /** One block. Each request keeps its ID when it is repeated, so it takes effect once. */
  private record Round(
      IndexMetadata index,
      UpdateIndexSettings block,
      UpdateIndexSettings lift,
      Map<String, Long> seqNosById) {}

  private final SimulatedCluster cluster;
  private final ClientHistory history;
  private final GuaranteeChecker checker;
  private final Supplier<List<IndexMetadata>> indices;
  private final RandomGenerator random;
  private Phase phase = Phase.IDLE;
  private @Nullable Round round;
  private boolean stopped;

  public BlockClient(
      SimulatedCluster cluster,
      ClientHistory history,
      GuaranteeChecker checker,
      Supplier<List<IndexMetadata>> indices) {
    this.cluster = cluster;
    this.history = history;
    this.checker = checker;
    this.indices = indices;
    this.random = cluster.getSimulation().getRandom();
  }

  /** Takes one step, and schedules the next one until the client has stopped. */
  public void runStep() {
    List<NodeProcess> processes = cluster.listProcesses();
    Round current = round;
    if (current == null) {
      if (stopped) {
        return;
      }
      startRoundAtRandom();
    } else if (!processes.isEmpty()) {
      NodeProcess process = cluster.drawElement(processes);
      if (phase == Phase.BLOCKING) {
        submitRequest(process, current, current.block, Phase.DRAINED, Phase.LIFTING);
      } else if (phase == Phase.DRAINED && !stopped && random.nextInt(6) > 0) {
        readDocuments(process, current);
      } else {
        phase = Phase.LIFTING;
        submitRequest(process, current, current.lift, Phase.IDLE, Phase.LIFTING);
      }
    }
    cluster.getSimulation().scheduleEvent(random.nextLong(2 * STEP_NANOS), this::runStep);
  }

  /** Starts no further block. */
  public void stopClient() {
    stopped = true;
  }

  /** Describes the block that may still be set, or returns null. */
  public @Nullable String findRemainingBlock() {
    return round == null ? null : "the block of " + round.index.name() + " is " + phase;
  }

  private void startRoundAtRandom() {
    if (!indices.get().isEmpty() && random.nextInt(10) == 0) {
      IndexMetadata index = cluster.drawElement(indices.get());
      round =
          new Round(
              index, createRequest(index, true), createRequest(index, false), new HashMap<>());
      phase = Phase.BLOCKING;
    }
  }

  private UpdateIndexSettings createRequest(IndexMetadata index, boolean blocked) {
    return new UpdateIndexSettings(
        Ids.generateId(random),
        List.of(index.uuid()),
        Settings.EMPTY.withSetting(IndexBlock.WRITE.getKey(), blocked),
        false);
  }

  private void submitRequest(
      NodeProcess process,
      Round current,
      UpdateIndexSettings request,
      Phase acknowledgedPhase,
      Phase committedPhase) {
    Phase sentPhase = phase;
    history.sendRequest(
        process,
        request == current.block ? "write block" : "write block removal",
        callback ->
            process
                .getMasterClient()
                .submitRequest(
                    request, MasterClient.Completion.ACKNOWLEDGED, TIMEOUT_NANOS, callback),
        Callback.<ClusterState>createCallback(
            _ -> changePhase(current, sentPhase, acknowledgedPhase),
            failure -> {
              if (failure.hasType(MasterClient.NOT_ACKNOWLEDGED)) {
                changePhase(current, sentPhase, committedPhase);
              }
            }));
  }

  private void changePhase(Round current, Phase expectedPhase, Phase newPhase) {
    if (round == current && phase == expectedPhase) {
      phase = newPhase;
      round = newPhase == Phase.IDLE ? null : current;
    }
  }

  private void readDocuments(NodeProcess process, Round current) {
    List<DocumentRead> reads =
        IntStream.range(0, ID_COUNT)
            .mapToObj(i -> new DocumentRead(current.index.name(), "id" + i, null, false))
            .toList();
    history.sendRequest(
        process,
        "get under a block",
        callback -> process.services().getDocumentCoordinator().readDocuments(reads, callback),
        Callback.<List<ReadOutcome>>createCallback(
            outcomes -> {
              for (int i = 0; i < ID_COUNT && round == current && phase == Phase.DRAINED; i++) {
                checkUnchanged(current, reads.get(i).id(), outcomes.get(i));
              }
            },
            _ -> {}));
  }

  private void checkUnchanged(Round current, String id, ReadOutcome outcome) {
    ShardId shardId =
        new ShardId(current.index.uuid(), DocumentRouting.computeShardNumber(current.index, id));
    if (outcome.failure() == null && checker.isChecked(shardId)) {
      long seqNo = outcome.document() == null ? -1 : outcome.document().seqNo();
      long firstSeqNo = current.seqNosById.computeIfAbsent(id, _ -> seqNo);
      checkCondition(
          seqNo == firstSeqNo,
          () ->
              "document %s of shard %s changed from seqNo %d to %d under an acknowledged block"
                  .formatted(id, shardId, firstSeqNo, seqNo));
    }
  }
}
