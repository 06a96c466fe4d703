package wulan.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.engineapi.store.Operation;
import wulan.replication.testing.MemoryStoreProvider;
import wulan.replication.testing.StoreModel;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;

/** Rewrites a log of many batches whose store never commits. */
class LogRewriteTest {
  private static final ShardId SHARD_ID = new ShardId(new IndexUuid(1), 0);
  private static final int SEGMENT_BYTES = 16 << 10;

  private final List<Long> expectedRequestIds = new ArrayList<>();
  private Simulation simulation;
  private SimulatedMachine machine;
  private BlockingExecutor executor;
  private NodeLog nodeLog;
  private ShardLog log;
  private long lastRequestId;
  private int releasedSegmentCount;

  @Test
  void keepsEveryEntryThroughAppendsTruncationsReleasesAndPowerLoss() throws Exception {
    int batchedRunCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      simulation = new Simulation(seed);
      machine = simulation.addMachine("node");
      expectedRequestIds.clear();
      openLog();
      for (int run = 0; run < 6; run++) {
        for (int count = simulation.getRandom().nextInt(200); count > 0; count--) {
          runRandomStep();
        }
        batchedRunCount += nodeLog.countRewriteSegments() > 0 ? 1 : 0;
        long durableSeqNo = log.getDurableSeqNo();
        machine.losePower();
        openLog();

        assertThat(log.isDamaged()).as("seed %d", seed).isFalse();
        assertThat(log.getFirstSeqNo()).as("seed %d", seed).isZero();
        assertThat(log.getLastSeqNo()).as("seed %d", seed).isGreaterThanOrEqualTo(durableSeqNo);
        truncateExpected();
        assertThat(readRequestIds()).as("seed %d", seed).isEqualTo(expectedRequestIds);
      }
    }
    assertThat(batchedRunCount).isGreaterThan(50);
    assertThat(releasedSegmentCount).isGreaterThan(100);
  }

  private void openLog() throws IOException {
    NodeRuntime runtime = machine.startProcess();
    executor =
        runtime.getExecutor(
            NodeRuntime.Pool.BACKGROUND, runtime.getLane(Lane.Kind.DATA).scheduler());
    nodeLog =
        new NodeLog(runtime, new MemoryStoreProvider(machine, StoreModel.FREE), SEGMENT_BYTES, 64);
    log = nodeLog.getLog(SHARD_ID);
  }

  private void runRandomStep() {
    int choice = simulation.getRandom().nextInt(100);
    if (choice < 15) {
      long seqNo = log.getLastSeqNo() + 1;
      Operation write = new Operation(1, seqNo, "id", null, seqNo + 1, new byte[400], 0, -1, 0);
      expectedRequestIds.add(++lastRequestId);
      log.appendEntries(List.of(new LogEntry(write, lastRequestId, 0, false)), () -> {});
    } else if (choice == 15 && log.getLastSeqNo() > 2) {
      log.truncateAfter(log.getLastSeqNo() - 3);
      truncateExpected();
      simulation.runUntil(() -> nodeLog.getWal().getPendingBytes() == 0, Nanos.ofSeconds(10));
    }
    log.evictThrough(log.getLastSeqNo());
    if (log.isUnflushedBefore(nodeLog.getWal().findOldestSegmentEnd(0))) {
      log.rewriteUnflushed(Long.MAX_VALUE, executor);
    } else if (nodeLog.getWal().getSegmentCount() > 2) {
      nodeLog.releaseOldestSegment(0, () -> releasedSegmentCount++);
    }
    simulation.runFor(Nanos.ofMillis(1));
  }

  private void truncateExpected() {
    expectedRequestIds.subList((int) log.getLastSeqNo() + 1, expectedRequestIds.size()).clear();
  }

  private List<Long> readRequestIds() throws Exception {
    List<Long> requestIds = new ArrayList<>();
    while (requestIds.size() <= log.getLastSeqNo()) {
      log.prepareRead(requestIds.size(), log.getLastSeqNo())
          .runTask()
          .forEach(entry -> requestIds.add(entry.requestId()));
    }
    return requestIds;
  }
}
