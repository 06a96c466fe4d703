package wulan.master.allocation;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.state.admin.ReplicaAdviceRequest.Advice;
import wulan.state.index.IndexMetadata;

/** Logs the indices that need more replicas, each at most once an hour. */
final class ReplicaAdviser {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaAdviser.class);
  private static final long LOG_INTERVAL_NANOS = Nanos.ofSeconds(3600);

  private final PlacementTracker tracker;
  private final LoadModel model;
  private final Map<IndexUuid, Long> loggedNanos = new HashMap<>();

  ReplicaAdviser(PlacementTracker tracker, LoadModel model) {
    this.tracker = tracker;
    this.model = model;
  }

  void logAdvice(long nowNanos) {
    loggedNanos.values().removeIf(nanos -> nowNanos - nanos >= LOG_INTERVAL_NANOS);
    for (Advice advice : model.listAdvice()) {
      if (loggedNanos.putIfAbsent(advice.index(), nowNanos) == null) {
        IndexMetadata index = tracker.getMetadata(advice.index());
        LOG.warn(
            "index [{}] alone puts {} times the mean search load on each of its nodes; raise"
                + " [index.number_of_replicas] from {} to {} to spread it",
            index.name(),
            String.format(Locale.ROOT, "%.1f", advice.relativeLoad()),
            index.replicaCount(),
            advice.recommendedReplicaCount());
      }
    }
  }
}
