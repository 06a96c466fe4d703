package wulan.server.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.cluster.ClusterStats;
import wulan.coordinator.placement.ClientLatencyReporter;
import wulan.coordinator.search.shard.ShardSearchService;
import wulan.engine.store.file.BlockCache;
import wulan.engine.store.shared.SharedIndexes;
import wulan.master.service.MasterStats;
import wulan.replication.ReplicationStats;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.NodeStats;
import wulan.rest.http.Access;
import wulan.rest.http.CompletedRequest;
import wulan.rest.http.PartialFailure;
import wulan.rest.http.RequestObserver;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.server.runtime.ProcessRuntime;

/** A node's Prometheus metrics, served at {@code /_metrics}. Thread-safe. */
public final class NodeMetrics implements RequestObserver {
  private static final double NANOS_PER_SECOND = 1e9;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram requestDurations =
      Histogram.builder()
          .name("wulan_http_request_duration_seconds")
          .help("Time from a request's headers to its rendered response")
          .labelNames("method", "route", "status")
          .classicOnly()
          .withoutExemplars()
          .classicUpperBounds(
              0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
          .register(registry);

  private final Counter failedItems =
      Counter.builder()
          .name("wulan_http_failed_items")
          .help("Failed items of bulk requests and multi-searches that were answered with 200")
          .labelNames("method", "route", "status")
          .withoutExemplars()
          .register(registry);
  private final Counter partialSearches =
      Counter.builder()
          .name("wulan_partial_searches")
          .help("Searches and counts that were answered without one of their shards")
          .withoutExemplars()
          .register(registry);

  private final LongAdder searchCount = new LongAdder();
  private final LongAdder searchNanos = new LongAdder();
  private final AdminContext context;
  private final IndexMetrics indexMetrics;
  private final ClientLatencyReporter latencyReporter;
  private volatile LongSupplier writtenOperationCount = () -> 0;

  /** As of the current scrape. */
  private volatile @Nullable NodeStats processStats;

  public NodeMetrics(ProcessRuntime runtime, AdminContext context) {
    this.context = context;
    latencyReporter = new ClientLatencyReporter(runtime, context.masterClient());
    indexMetrics = new IndexMetrics(registry, context.clusterView());
    registry.register(new HealthMetrics(context));
    addProcessGauge(
        "disk_free_bytes",
        "Usable space on the data directory's file system",
        stats -> stats.diskUsage().freeBytes());
    addProcessGauge(
        "disk_capacity_bytes",
        "The size of that file system",
        stats -> stats.diskUsage().totalBytes());
    addGauge(
        "heap_max_bytes", "The limit of the heap", () -> (double) Runtime.getRuntime().maxMemory());
    addCounter(
        "loop_stalls",
        "Times that an event loop was over 500 ms late",
        () -> (double) runtime.getLoopStallCount());
    GaugeWithCallback.builder()
        .name("wulan_pool_queued_tasks")
        .help("Tasks waiting for a thread")
        .labelNames("pool")
        .callback(
            callback ->
                Arrays.stream(NodeRuntime.Pool.values())
                    .forEach(
                        pool ->
                            callback.call(
                                runtime.getPool(pool).getQueue().size(), formatLabel(pool))))
        .register(registry);
    CounterWithCallback.builder()
        .name("wulan_transport_sent_bytes")
        .help("Bytes sent to other nodes")
        .labelNames("lane")
        .callback(
            callback ->
                Arrays.stream(Lane.Kind.values())
                    .forEach(
                        lane ->
                            callback.call(
                                (double) runtime.getTransport().getNetwork(lane).getSentBytes(),
                                formatLabel(lane))))
        .register(registry);
    addGauge(
        "heap_used_bytes",
        "Heap in use, garbage included",
        () -> (double) ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    addCounter(
        "gc_seconds",
        "Time spent in garbage collection",
        () ->
            (double)
                    ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum()
                / 1e3);
    addCounter(
        "process_cpu_seconds",
        "CPU time of the process",
        () -> (double) getCpuTime().toNanos() / NANOS_PER_SECOND);
  }

  static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  long getSearchCount() {
    return searchCount.sum();
  }

  long getSearchNanos() {
    return searchNanos.sum();
  }

  long getWrittenOperationCount() {
    return writtenOperationCount.getAsLong();
  }

  public void addCertificateExpiry(Supplier<Instant> expiry) {
    addGauge(
        "certificate_expiry_timestamp_seconds",
        "When the node certificate expires",
        () -> (double) expiry.get().getEpochSecond());
  }

  public void addClusterMetrics(Supplier<ClusterStats> stats) {
    addGauge(
        "state_version",
        "The applied cluster state version",
        () -> (double) stats.get().appliedVersion());
    addGauge(
        "state_version_lag",
        "Versions that the master has committed and this node has not applied",
        () -> (double) stats.get().versionLag());
    addGauge(
        "state_lease_valid",
        "1 while this node may serve clients",
        () -> stats.get().leaseValid() ? 1 : 0);
    addGauge(
        "node_delay_seconds",
        "The longest recent wait for the data loop or for an fsync",
        () -> (double) stats.get().delayNanos() / NANOS_PER_SECOND);
    addCounter(
        "state_applied_deltas",
        "State deltas applied",
        () -> (double) stats.get().appliedDeltaCount());
    addCounter(
        "state_apply_seconds",
        "Time spent applying deltas, listeners included",
        () -> (double) (stats.get().applyNanos() + stats.get().listenerNanos()) / NANOS_PER_SECOND);
    addCounter(
        "state_snapshots", "Full states fetched", () -> (double) stats.get().snapshotCount());
  }

  public void addMasterMetrics(Supplier<MasterStats> stats) {
    addGauge("master_term", "The Raft term", () -> (double) stats.get().term());
    addGauge(
        "master_committed_version",
        "The committed cluster state version",
        () -> (double) stats.get().committedVersion());
    addGauge(
        "master_queued_requests",
        "Requests waiting for the next batch",
        () -> stats.get().queuedRequestCount());
    addGauge(
        "master_publication_max_seconds",
        "The longest time from commit until every online node had applied, among recent versions",
        () ->
            (double)
                    stats.get().recentPublicationNanos().stream()
                        .mapToLong(nanos -> nanos)
                        .max()
                        .orElse(0)
                / NANOS_PER_SECOND);
    addCounter(
        "master_published_bytes",
        "Delta bytes sent, over all receivers",
        () -> (double) stats.get().publishedBytes());
    addCounter(
        "master_snapshot_bytes",
        "Full-state bytes sent",
        () -> (double) stats.get().snapshotBytes());
  }

  public void addBlockCacheMetrics(BlockCache cache) {
    addGauge(
        "block_cache_bytes",
        "Verified index blocks in memory",
        () -> (double) cache.getHeldBytes());
    addGauge(
        "block_cache_capacity_bytes",
        "The limit of the block cache",
        () -> (double) cache.getCapacityBytes());
    addCounter(
        "block_cache_loaded_bytes",
        "Index blocks read from the disk and verified",
        () -> (double) cache.getLoadedBytes());
  }

  public void addSharedIndexMetrics(Supplier<SharedIndexes.Stats> stats) {
    addGauge(
        "shared_index_copies",
        "Shard copies that a shared index serves",
        () -> stats.get().shardCount());
    addGauge(
        "shared_index_segments",
        "Segments of the shared indexes",
        () -> stats.get().segmentCount());
    addGauge(
        "shared_index_bytes",
        "Disk space of the shared indexes",
        () -> (double) stats.get().fileBytes());
    addCounter(
        "shared_index_searches",
        "Searches that a shared index has served",
        () -> (double) stats.get().servedSearchCount());
    addCounter(
        "shared_index_repeated_searches",
        "Searches of a shared index that were repeated on the shards' own indexes",
        () -> (double) (stats.get().unsupportedSearchCount() + stats.get().failedSearchCount()));
    addCounter(
        "shared_index_imported_documents",
        "Documents that shared indexes have imported from the shards",
        () -> (double) stats.get().importedDocCount());
    addCounter(
        "shared_index_drops",
        "Shared indexes that were dropped",
        () -> (double) stats.get().dropCount());
  }

  public void addDataMetrics(Supplier<ReplicationStats> stats, ShardSearchService search) {
    writtenOperationCount = () -> stats.get().writtenOperationCount();
    addCounter(
        "wal_sync_seconds",
        "Time that the fsyncs of the WAL have taken",
        () -> (double) stats.get().walSyncNanos() / NANOS_PER_SECOND);
    addCounter(
        "replica_replies",
        "Confirmations that this node's primaries have received",
        () -> (double) stats.get().replicaReplyCount());
    addCounter(
        "replica_reply_seconds",
        "Time from the primaries' messages to those confirmations",
        () -> (double) stats.get().replicaReplyNanos() / NANOS_PER_SECOND);
    addGauge("shard_copies", "Shard copies on this node", () -> stats.get().copyCount());
    addGauge(
        "shard_copies_in_sync",
        "Copies on this node that are in sync",
        () -> stats.get().inSyncCopyCount());
    addGauge("shard_primaries", "Primaries on this node", () -> stats.get().primaryCount());
    addGauge(
        "refresh_lag_operations",
        "The most committed operations that one copy has not made searchable",
        () -> (double) stats.get().maxRefreshLagOperations());
    addGauge(
        "write_in_flight_bytes",
        "Writes accepted and not yet answered",
        () -> (double) stats.get().inFlightWriteBytes());
    addGauge(
        "write_backlog_bytes",
        "Operations in the WAL that are not yet indexed",
        () -> (double) stats.get().backlogBytes());
    addCounter(
        "written_operations",
        "Operations written",
        () -> (double) stats.get().writtenOperationCount());
    addCounter(
        "rejected_writes",
        "Writes refused with 429",
        () -> (double) stats.get().rejectedWriteCount());
    addCounter("wal_syncs", "Fsyncs of the WAL", () -> (double) stats.get().walSyncCount());
    addGauge(
        "lost_documents",
        "Lost documents in the copies on this node",
        () -> (double) stats.get().lostDocumentCount());
    addGauge("wal_segments", "WAL segments retained", () -> stats.get().walSegmentCount());
    addCounter(
        "recovery_sent_bytes",
        "Bytes of files and changes sent to recovering copies",
        () -> (double) stats.get().recoveryBytesSent());
    addCounter(
        "recovery_received_bytes",
        "Bytes of files and changes received by recovering copies",
        () -> (double) stats.get().recoveryBytesReceived());
    addGauge(
        "recovery_throttle_bytes_per_second",
        "The current recovery rate limit, or 0 for none",
        () -> (double) stats.get().recoveryBytesPerSecondLimit());
    addGauge(
        "search_queue_length",
        "Search requests waiting or running on this node's shards",
        search::getQueueLength);
    addGauge("search_contexts", "Open scrolls and points in time", search::getContextCount);
  }

  public void registerRoute(RestRouter router) {
    router.registerRoute(
        "GET",
        Access.MONITOR,
        RestHandler.markDiagnostic(
            _ ->
                callback ->
                    LocalUsage.fetchUsage(
                        context,
                        AdminContext.continueWith(
                            callback,
                            usage ->
                                callback.onSuccess(
                                    new RestResponse.RawBody(
                                        200,
                                        PrometheusTextFormatWriter.CONTENT_TYPE,
                                        renderMetrics(usage)))))),
        "/_metrics");
  }

  @Override
  public void onRequestCompleted(CompletedRequest request) {
    String method = request.method();
    String route = request.route();
    RestResponse response = request.response();
    long durationNanos = request.durationNanos();
    indexMetrics.recordRequest(request);
    String kind = IndexMetrics.findKind(method, route);
    if (kind != null) {
      latencyReporter.recordRequest(durationNanos, response.status());
    }
    if ("search".equals(kind)) {
      searchCount.increment();
      searchNanos.add(durationNanos);
    }
    // Without a route the method is the client's text, and would make the label set unbounded.
    requestDurations
        .labelValues(route.isEmpty() ? "" : method, route, Integer.toString(response.status()))
        .observe((double) durationNanos / NANOS_PER_SECOND);
    PartialFailure failure = response.partialFailure();
    for (int status : failure.itemStatuses()) {
      failedItems.labelValues(method, route, Integer.toString(status)).inc();
    }
    if (failure.partialSearchCount() > 0) {
      partialSearches.inc(failure.partialSearchCount());
    }
  }

  private byte[] renderMetrics(LocalUsage usage) {
    processStats = usage.process();
    indexMetrics.prepareScrape(usage.copies());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, registry.scrape());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  private void addGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("wulan_" + name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  /** The gauge has no value while the disk does not answer. */
  private void addProcessGauge(String name, String help, ToLongFunction<NodeStats> figure) {
    GaugeWithCallback.builder()
        .name("wulan_" + name)
        .help(help)
        .callback(
            callback -> {
              NodeStats stats = processStats;
              if (stats != null) {
                callback.call((double) figure.applyAsLong(stats));
              }
            })
        .register(registry);
  }

  private void addCounter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name("wulan_" + name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  private static String formatLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
