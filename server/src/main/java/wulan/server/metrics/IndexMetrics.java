package wulan.server.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.replication.protocol.CopyStats;
import wulan.rest.http.CompletedRequest;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.index.IndexState;

/**
 * The metrics with the label {@code index}. Its values are names of the cluster state. Thread-safe.
 */
final class IndexMetrics {
  private final ClusterView view;
  private final Histogram requestDurations;
  private volatile List<CopyStats> localCopies = List.of();

  IndexMetrics(PrometheusRegistry registry, ClusterView view) {
    this.view = view;
    requestDurations =
        Histogram.builder()
            .name("wulan_index_request_duration_seconds")
            .help("Time of the searches and writes that name one index or alias")
            .labelNames("index", "kind")
            .classicOnly()
            .withoutExemplars()
            .classicUpperBounds(0.025, 0.1, 1)
            .register(registry);
    addCopyGauge(
        registry,
        "documents",
        "Live documents in this node's primaries",
        true,
        ShardStore.Stats::documentCount);
    addCopyGauge(
        registry,
        "store_bytes",
        "Disk space of this node's copies",
        false,
        ShardStore.Stats::sizeBytes);
  }

  /** Sets the figures of the next scrape, and removes the series of names that no longer exist. */
  void prepareScrape(List<CopyStats> copies) {
    localCopies = copies;
    ClusterState state = view.getState();
    requestDurations.removeIf(labels -> !isKnownName(state, labels.getFirst()));
  }

  void recordRequest(CompletedRequest request) {
    String kind = findKind(request.method(), request.route());
    if (kind != null && isKnownName(view.getState(), request.index())) {
      requestDurations
          .labelValues(request.index(), kind)
          .observe((double) request.durationNanos() / 1e9);
    }
  }

  /** Returns {@code search}, {@code write}, or null for any other request. */
  static @Nullable String findKind(String method, String route) {
    return switch (route) {
      case "/_search",
          "/{index}/_search",
          "/_msearch",
          "/{index}/_msearch",
          "/_count",
          "/{index}/_count" ->
          "search";
      case "/_bulk",
          "/{index}/_bulk",
          "/{index}/_doc",
          "/{index}/_create/{id}",
          "/{index}/_update/{id}" ->
          "write";
      case "/{index}/_doc/{id}" -> method.equals("GET") || method.equals("HEAD") ? null : "write";
      default -> null;
    };
  }

  private static boolean isKnownName(ClusterState state, String name) {
    return state.getIndex(name) != null || state.aliasIndices().containsKey(name);
  }

  private void addCopyGauge(
      PrometheusRegistry registry,
      String name,
      String help,
      boolean primariesOnly,
      ToLongFunction<ShardStore.Stats> figure) {
    GaugeWithCallback.builder()
        .name("wulan_index_" + name)
        .help(help)
        .labelNames("index")
        .callback(
            callback -> {
              ClusterState state = view.getState();
              localCopies.stream()
                  .filter(copy -> !primariesOnly || copy.phase() == CopyStats.Phase.PRIMARY)
                  .collect(
                      Collectors.groupingBy(
                          copy -> copy.shardId().index(),
                          Collectors.summingLong(copy -> figure.applyAsLong(copy.store()))))
                  .forEach(
                      (uuid, sum) -> {
                        IndexState index = state.getIndex(uuid);
                        if (index != null) {
                          callback.call(sum.doubleValue(), index.metadata().name());
                        }
                      });
            })
        .register(registry);
  }
}
