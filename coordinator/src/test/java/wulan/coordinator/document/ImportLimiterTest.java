package wulan.coordinator.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.simulation.Simulation;

class ImportLimiterTest {
  private static final Failure OVERLOAD =
      ShardFailures.createOverloaded(new ShardId(new IndexUuid(1), 0), 200);

  private final Simulation simulation = new Simulation(1);
  private final ImportLimiter limiter =
      new ImportLimiter(
          simulation.addMachine("node").startProcess().getLane(Lane.Kind.DATA).scheduler());

  @Test
  void admitsEverythingUntilAPrimaryReportsOverload() {
    failImport(WulanException.createRejection("the response is too large").getFailure());

    assertThat(admitImports("listings", 500)).hasSize(500);
  }

  @Test
  void limitsOnlyTheOverloadedIndexAndOnlyWhileRequestsExceedTheLimit() {
    failImport(OVERLOAD);

    assertThat(admitImports("listings", 500)).hasSize(4);
    assertThat(admitImports("sellers", 500)).hasSize(500);
    simulation.runFor(Nanos.ofSeconds(3));
    assertThat(admitImports("listings", 500)).hasSize(500);
  }

  /** The index serves one request each 5 ms, so 24 concurrent ones take the target of 120 ms. */
  @Test
  void limitFollowsTheLatencyAndExpires() {
    failImport(OVERLOAD);
    List<Callback<List<WriteOutcome>>> queue = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      queue.addAll(admitImports("listings", 100));
      simulation.runFor(Nanos.ofMillis(5));
      queue.removeFirst().onSuccess(List.of());
    }
    assertThat(queue).hasSizeBetween(20, 28);

    for (int second = 0; second < 30; second++) {
      queue.addAll(admitImports("listings", 100));
      simulation.runFor(Nanos.ofSeconds(1));
    }
    assertThat(queue).hasSizeGreaterThan(100);
  }

  private void failImport(Failure failure) {
    admitImports("listings", 1)
        .getFirst()
        .onSuccess(List.of(new WriteOutcome("listings", "1", new WriteResult.Failed(failure))));
  }

  private List<Callback<List<WriteOutcome>>> admitImports(String index, int maxCount) {
    List<Callback<List<WriteOutcome>>> admitted = new ArrayList<>();
    try {
      while (admitted.size() < maxCount) {
        admitted.add(limiter.admitImport(index, Callback.createCallback(_ -> {}, _ -> {})));
      }
    } catch (WulanException rejection) {
      assertThat(rejection.getFailure().status()).isEqualTo(429);
    }
    return admitted;
  }
}
