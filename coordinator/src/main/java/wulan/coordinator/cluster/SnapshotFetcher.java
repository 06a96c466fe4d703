package wulan.coordinator.cluster;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.protocol.FetchSnapshot;
import wulan.master.protocol.Publication;
import wulan.master.protocol.SnapshotCodec;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.ClusterState;

/** Downloads and decodes one snapshot at a time. State loop only. */
final class SnapshotFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetcher.class);
  private static final long CHUNK_TIMEOUT_NANOS = Nanos.ofSeconds(3);

  private final Lane lane;
  private final BlockingExecutor executor;
  private boolean fetching;

  SnapshotFetcher(NodeRuntime runtime) {
    lane = runtime.getLane(Lane.Kind.STATE);
    executor = runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, lane.scheduler());
  }

  /** Tries each source once, unless a transfer is running. The master repeats its offer. */
  void fetchSnapshot(Publication.SnapshotOffer offer, Consumer<ClusterState> onFetched) {
    if (!fetching) {
      fetching = true;
      new Transfer(offer, onFetched).fetchChunk(0);
    }
  }

  private final class Transfer {
    private final Publication.SnapshotOffer offer;
    private final Consumer<ClusterState> onFetched;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private int sourceIndex;

    Transfer(Publication.SnapshotOffer offer, Consumer<ClusterState> onFetched) {
      this.offer = offer;
      this.onFetched = onFetched;
    }

    void fetchChunk(long version) {
      lane.rpc()
          .callNode(
              offer.sources().get(sourceIndex),
              new FetchSnapshot(offer.clusterUuid(), offer.minVersion(), version, bytes.size()),
              CHUNK_TIMEOUT_NANOS,
              Callback.createCallback(this::handleChunk, this::handleFailure));
    }

    private void handleChunk(FetchSnapshot.Chunk chunk) {
      bytes.writeBytes(chunk.bytes());
      if (bytes.size() < chunk.totalBytes()) {
        fetchChunk(chunk.version());
        return;
      }
      byte[] encoded = bytes.toByteArray();
      executor.submitTask(
          () -> SnapshotCodec.decodeState(encoded),
          Callback.createCallback(
              state -> {
                fetching = false;
                onFetched.accept(state);
              },
              this::handleFailure));
    }

    private void handleFailure(WulanException failure) {
      bytes.reset();
      if (++sourceIndex < offer.sources().size()) {
        fetchChunk(0);
      } else {
        fetching = false;
        LOGGER.info(
            "cannot fetch the cluster state from {}: {}", offer.sources(), failure.getMessage());
      }
    }
  }
}
