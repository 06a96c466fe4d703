package wulan.jobs;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The streams of a job that have more to read and no running batch. They are grouped by the node of
 * their primary, so that choosing one does not visit every stream. Data loop only.
 */
final class ReadyStreams {
  /** {@code node} is empty if the stream's shard has no active primary. */
  record Selection(int streamIndex, Optional<NodeId> node) {}

  private final ClusterView clusterView;
  private final DocumentJob job;

  /** Has no empty set. */
  private final Map<Optional<NodeId>, TreeSet<Integer>> streamsByNode = new LinkedHashMap<>();

  private long groupedStateVersion;

  ReadyStreams(ClusterView clusterView, DocumentJob job) {
    this.clusterView = clusterView;
    this.job = job;
  }

  boolean isEmpty() {
    return streamsByNode.isEmpty();
  }

  void clear() {
    streamsByNode.clear();
  }

  void addStream(int streamIndex) {
    streamsByNode
        .computeIfAbsent(findPrimaryNode(streamIndex), _ -> new TreeSet<>())
        .add(streamIndex);
  }

  /**
   * Removes the first stream on a node that {@code hasCapacity}, or returns null. Earlier streams
   * go first, so that nodes hold the matches of only a few.
   */
  @Nullable Selection takeFirst(Predicate<Optional<NodeId>> hasCapacity) {
    if (groupedStateVersion != clusterView.getState().version()) {
      groupedStateVersion = clusterView.getState().version();
      List<Integer> streams = streamsByNode.values().stream().flatMap(TreeSet::stream).toList();
      streamsByNode.clear();
      streams.forEach(this::addStream);
    }
    Map.Entry<Optional<NodeId>, TreeSet<Integer>> first =
        streamsByNode.entrySet().stream()
            .filter(entry -> hasCapacity.test(entry.getKey()))
            .min(Comparator.comparing(entry -> entry.getValue().first()))
            .orElse(null);
    if (first == null) {
      return null;
    }
    Selection selection = new Selection(first.getValue().removeFirst(), first.getKey());
    if (first.getValue().isEmpty()) {
      streamsByNode.remove(selection.node());
    }
    return selection;
  }

  Optional<NodeId> findPrimaryNode(int streamIndex) {
    ClusterState state = clusterView.getState();
    ShardRouting shard = state.getShard(job.streams().get(streamIndex).shardId());
    return Optional.ofNullable(shard == null ? null : shard.findActivePrimary(state))
        .map(ShardCopy::nodeId);
  }
}
