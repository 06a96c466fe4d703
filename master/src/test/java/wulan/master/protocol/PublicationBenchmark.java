package wulan.master.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.settings.Settings;

/** Prints the bytes and CPU time of a delta and of the full state, at 2,400 and 24,000 copies. */
final class PublicationBenchmark {
  private static final int WARM_UP_ROUND_COUNT = 5;
  private static final int ROUND_COUNT = 9;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final String MAPPING =
      IntStream.range(0, 50)
          .mapToObj(i -> "\"field_" + i + "\":{\"type\":\"keyword\"}")
          .collect(Collectors.joining(",", "{\"properties\":{", "}}"));

  /** Receives each result, so that the compiler keeps its computation. */
  static volatile Object lastResult;

  private record Operation(
      String name, int byteCount, int repeatCount, BlockingExecutor.Task<Object> task) {
    double measureMicros() throws IOException {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (int i = 0; i < repeatCount; i++) {
        lastResult = task.runTask();
      }
      return (THREADS.getCurrentThreadCpuTime() - startNanos) / 1000.0 / repeatCount;
    }
  }

  /** Runs only by name, because the class does not end in {@code Test}. */
  @Test
  void printCosts() throws IOException {
    List<Operation> operations = new ArrayList<>(listOperations(12));
    operations.addAll(listOperations(120));
    double[][] micros = new double[operations.size()][ROUND_COUNT];
    for (int round = -WARM_UP_ROUND_COUNT; round < ROUND_COUNT; round++) {
      for (int i = 0; i < micros.length; i++) {
        micros[i][Math.max(0, round)] = operations.get(i).measureMicros();
      }
    }
    for (int i = 0; i < micros.length; i++) {
      Arrays.sort(micros[i]);
      System.out.printf(
          Locale.ROOT,
          "%s: %,d bytes, median %,.2f us, worst %,.2f us%n",
          operations.get(i).name(),
          operations.get(i).byteCount(),
          micros[i][ROUND_COUNT / 2],
          micros[i][ROUND_COUNT - 1]);
    }
  }

  private static List<Operation> listOperations(int indexCount) throws IOException {
    ModelMaster master = new ModelMaster(1);
    master.addNodes(400, 3);
    for (int i = 0; i < indexCount; i++) {
      master.createIndex(
          "listings-" + i, Settings.EMPTY.withSetting("index.number_of_shards", 100), MAPPING);
    }
    ClusterState state = master.getState();
    IndexUuid uuid = state.indices().firstKey();
    byte[] snapshot = SnapshotCodec.encodeState(state);
    assertThat(SnapshotCodec.decodeState(snapshot)).isEqualTo(state);
    String prefix = indexCount * 200 + " copies, ";
    return List.of(
        createDeltaOperation(
            prefix + "apply a shard change",
            state,
            new StateChange.PutShard(new ShardId(uuid, 0), state.getShard(new ShardId(uuid, 1)))),
        createDeltaOperation(
            prefix + "apply a new field",
            state,
            new StateChange.MergeMapping(
                uuid, Json.parseJson("{\"properties\":{\"price\":{\"type\":\"long\"}}}"))),
        new Operation(
            prefix + "encode the full state",
            snapshot.length,
            20,
            () -> SnapshotCodec.encodeState(state)),
        new Operation(
            prefix + "decode the full state",
            snapshot.length,
            20,
            () -> SnapshotCodec.decodeState(snapshot)));
  }

  private static Operation createDeltaOperation(
      String name, ClusterState state, StateChange change) {
    byte[] published =
        DeltaCodec.compressDelta(
            new StateDelta(1, state.version() + 1, state.hash(), List.of(change)).toBytes());
    return new Operation(
        name,
        published.length,
        10_000,
        () -> {
          byte[] encodedDelta = DeltaCodec.decompressDelta(published);
          try {
            return state.applyDelta(StateDelta.decodeDelta(encodedDelta), encodedDelta);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }
}
