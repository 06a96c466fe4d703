package wulan.server;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.service.MasterService;
import wulan.rest.http.ActiveRequests;
import wulan.runtime.Callback;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MarkShuttingDownRequest;
import wulan.state.MasterClient;
import wulan.state.ShardCopy;

/**
 * The steps between SIGTERM and exit. Each waits a bounded time; skipping one only costs latency.
 */
record GracefulStop(
    NodeRuntime runtime,
    ClusterView view,
    MasterClient masterClient,
    @Nullable MasterService masterService,
    Channel httpListener,
    ActiveRequests requests) {
  private static final Logger LOG = LoggerFactory.getLogger(GracefulStop.class);
  private static final long STEP_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  void stopNode() {
    CompletableFuture<Unit> handedOver = new CompletableFuture<>();
    runtime
        .getLane(Lane.Kind.DATA)
        .scheduler()
        .executeTask(
            () -> {
              Callback<ClusterState> done =
                  Callback.createCallback(
                      _ -> handedOver.complete(Unit.INSTANCE), handedOver::completeExceptionally);
              masterClient.submitRequest(
                  new MarkShuttingDownRequest(),
                  MasterClient.Completion.APPLIED_LOCALLY,
                  STEP_TIMEOUT_NANOS / 2,
                  done.onResult(
                      _ ->
                          view.awaitState(
                              state -> !holdsMovablePrimary(state), STEP_TIMEOUT_NANOS, done)));
            });
    awaitStep("handing over primaries", handedOver);
    if (masterService != null) {
      CompletableFuture<Unit> steppedDown = new CompletableFuture<>();
      masterService.transferMastership(() -> steppedDown.complete(Unit.INSTANCE));
      awaitStep("handing over mastership", steppedDown);
    }
    httpListener.close();
    awaitStep("finishing client requests", requests.drainRequests());
    LOG.info("stopping on request");
  }

  private boolean holdsMovablePrimary(ClusterState state) {
    NodeId localId = runtime.getIdentity().id();
    return state.indices().values().stream()
        .flatMap(index -> index.shards().stream())
        .anyMatch(
            shard -> {
              ShardCopy primary = shard.findActivePrimary(state);
              return primary != null
                  && primary.nodeId().equals(localId)
                  && shard.copies().stream()
                      .anyMatch(
                          copy ->
                              copy.isActive(state)
                                  && !requireNonNull(state.getNode(copy.nodeId())).shuttingDown());
            });
  }

  private static void awaitStep(String description, CompletableFuture<Unit> step) {
    try {
      step.get(STEP_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException exception) {
      LOG.warn(
          "{} did not complete: {}",
          description,
          exception.getCause() == null ? exception.toString() : exception.getCause().getMessage());
    }
  }
}
