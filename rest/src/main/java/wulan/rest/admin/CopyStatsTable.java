package wulan.rest.admin;

import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.CopyStatsRequest;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.state.shard.ShardCopy;

/** The statistics of shard copies, from the data nodes that answered in time. */
public record CopyStatsTable(Map<ShardId, List<CopyStats>> statsByShard) {

  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /** Asks the nodes that hold {@code copies}. Data loop only. */
  public static void fetchStats(
      AdminContext context, List<CopyView> copies, Callback<CopyStatsTable> callback) {
    context.collectResponses(
        copies.stream()
            .flatMap(copy -> Stream.of(copy.getAssignedNode(), copy.relocationTarget()))
            .filter(node -> node != null && node.online())
            .distinct()
            .toList(),
        new CopyStatsRequest(copies.stream().map(copy -> copy.index().uuid()).distinct().toList()),
        TIMEOUT_NANOS,
        callback.onResult(
            responses ->
                callback.onSuccess(
                    new CopyStatsTable(
                        responses.values().stream()
                            .flatMap(response -> response.copies().stream())
                            .collect(Collectors.groupingBy(CopyStats::shardId))))));
  }

  public @Nullable CopyStats findStats(ShardId shardId, @Nullable ShardCopy copy) {
    for (CopyStats stats : statsByShard.getOrDefault(shardId, List.of())) {
      if (copy != null && stats.allocationId() == copy.allocationId()) {
        return stats;
      }
    }
    return null;
  }

  /** Returns the statistics of {@code view} if it is active and its node answered. */
  public @Nullable CopyStats findStats(CopyView view) {
    return view.isActive() ? findStats(view.getShardId(), view.copy()) : null;
  }

  /** Sums {@code metric} over the active ones of {@code copies}; null if one of them is unknown. */
  public @Nullable Long sumMetric(List<CopyView> copies, ToLongFunction<ShardStore.Stats> metric) {
    long sum = 0;
    for (CopyView copy : copies) {
      CopyStats stats = findStats(copy);
      if (stats == null && (copy.isActive() || copy.primary())) {
        return null;
      }
      sum += stats == null ? 0 : metric.applyAsLong(stats.store());
    }
    return sum;
  }
}
