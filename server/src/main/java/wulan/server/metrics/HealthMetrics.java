package wulan.server.metrics;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.ClusterWarnings;
import wulan.rest.admin.Health;
import wulan.snapshot.service.SnapshotSchedules;
import wulan.state.ClusterState;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;

/** The health of the cluster as this node knows it, from one state version in each scrape. */
final class HealthMetrics implements MultiCollector {
  /** The figures that take time proportional to the number of shards, so are kept for a version. */
  private record ShardFigures(long version, Health health, int redCount, int damagedCount) {}

  private final AdminContext context;
  private volatile @Nullable ShardFigures latestFigures;

  HealthMetrics(AdminContext context) {
    this.context = context;
  }

  @Override
  public MetricSnapshots collect() {
    ClusterState state = context.clusterView().getState();
    ShardFigures figures = getShardFigures(state);
    Health health = context.qualifyClusterHealth(state, figures.health());
    GaugeSnapshot.Builder statuses =
        startGauge("status", "1 for the status of the cluster's health, and 0 for the others");
    for (Health.Status status : Health.Status.values()) {
      statuses.dataPoint(
          createPoint(Labels.of("status", status.getLabel()), status == health.status() ? 1 : 0));
    }
    GaugeSnapshot copies =
        startGauge("shard_copies", "Shard copies of the cluster")
            .dataPoint(createPoint(Labels.of("state", "active"), health.activeCount()))
            .dataPoint(createPoint(Labels.of("state", "initializing"), health.initializingCount()))
            .dataPoint(createPoint(Labels.of("state", "unassigned"), health.unassignedCount()))
            .build();
    GaugeSnapshot nodes =
        startGauge("nodes", "Registered nodes")
            .dataPoint(countNodes(state, "online", node -> node.online() && !node.slow()))
            .dataPoint(countNodes(state, "slow", node -> node.online() && node.slow()))
            .dataPoint(countNodes(state, "offline", node -> !node.online()))
            .build();
    return MetricSnapshots.of(
        statuses.build(),
        copies,
        nodes,
        createPolicyGauge(
            state,
            "snapshot_last_success_timestamp_seconds",
            "The start of a policy's last complete snapshot, or 0",
            policy -> policy.lastSuccessMillis() / 1000),
        createPolicyGauge(
            state,
            "snapshot_failed",
            "1 if a policy's last snapshot has failed",
            policy -> policy.lastFailure() == null ? 0 : 1),
        createPolicyGauge(
            state,
            "snapshot_due_timestamp_seconds",
            "When the second snapshot after a policy's last complete one is due",
            policy -> SnapshotSchedules.computeOverdueMillis(policy) / 1000),
        createGauge("red_shards", "Shards without an active primary", figures.redCount()),
        createGauge(
            "stalled_shards",
            "Shards with a primary whose writes time out",
            context.findWriteStalls(state, state.indices().values()).shardCount()),
        createGauge(
            "damaged_shards", "Shards with a lost or corrupt document", figures.damagedCount()),
        createGauge(
            "master_reachable",
            "1 while an elected master answers this node",
            context.hasMaster() ? 1 : 0),
        createGauge(
            "voters", "Masters that can vote", ClusterWarnings.listAvailableVoters(state).size()),
        createGauge(
            "missing_voters",
            "Masters that are offline or cannot vote",
            ClusterWarnings.listMissingVoters(state).size()),
        createGauge(
            "upgrade_unfinalized",
            "1 until an upgrade to this release is finalized",
            ClusterWarnings.isUpgradeUnfinalized(state) ? 1 : 0));
  }

  private ShardFigures getShardFigures(ClusterState state) {
    ShardFigures figures = latestFigures;
    if (figures == null || figures.version() != state.version()) {
      Health health = Health.EMPTY;
      int redCount = 0;
      for (IndexState index : state.indices().values()) {
        for (int number = 0; number < index.shards().size(); number++) {
          Health shardHealth = Health.ofShard(state, index, number);
          health = health.addHealth(shardHealth);
          redCount += shardHealth.status() == Health.Status.RED ? 1 : 0;
        }
      }
      int damagedCount = ClusterWarnings.listDamagedShards(state, state.indices().values()).size();
      figures = new ShardFigures(state.version(), health, redCount, damagedCount);
      latestFigures = figures;
    }
    return figures;
  }

  private static GaugeDataPointSnapshot countNodes(
      ClusterState state, String label, Predicate<NodeInfo> condition) {
    return createPoint(
        Labels.of("state", label), state.nodes().values().stream().filter(condition).count());
  }

  private static GaugeSnapshot createPolicyGauge(
      ClusterState state, String name, String help, ToLongFunction<SnapshotPolicy> figure) {
    GaugeSnapshot.Builder gauge = startGauge(name, help);
    state
        .backups()
        .policies()
        .forEach(
            (policyName, policy) ->
                gauge.dataPoint(
                    createPoint(Labels.of("policy", policyName), figure.applyAsLong(policy))));
    return gauge.build();
  }

  private static GaugeSnapshot createGauge(String name, String help, long value) {
    return startGauge(name, help).dataPoint(createPoint(Labels.EMPTY, value)).build();
  }

  private static GaugeSnapshot.Builder startGauge(String name, String help) {
    return GaugeSnapshot.builder().name("wulan_cluster_" + name).help(help);
  }

  private static GaugeDataPointSnapshot createPoint(Labels labels, long value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value((double) value).build();
  }
}
