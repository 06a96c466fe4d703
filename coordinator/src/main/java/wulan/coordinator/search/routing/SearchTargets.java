package wulan.coordinator.search.routing;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.api.search.HitsRequest;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchScope;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexSettings;

/**
 * The shards of one search.
 *
 * @param shards in ascending ordinal order
 * @param contextId the reader context that holds the shards, or 0 for the latest readers
 * @param contextPeers the node of each ordinal in that context
 */
public record SearchTargets(
    List<Index> indices,
    List<Shard> shards,
    Preference preference,
    long contextId,
    Map<Integer, SearchPeer> contextPeers) {
  public record Index(IndexMetadata metadata, int firstOrdinal, @Nullable Query filter) {}

  public record Shard(Index index, int number) {
    public int getOrdinal() {
      return index.firstOrdinal() + number;
    }

    public ShardId getId() {
      return new ShardId(index.metadata().uuid(), number);
    }

    public ShardFailure toFailure(@Nullable SearchPeer peer, Failure reason) {
      return new ShardFailure(
          index.metadata().name(), number, peer == null ? null : peer.getNode().getId(), reason);
    }
  }

  /** Resolves {@code scope}; {@code filterParser} converts the JSON of an alias filter. */
  public static SearchTargets resolveTargets(
      ClusterState state, SearchScope scope, Function<JsonNode, Query> filterParser) {
    List<Index> indices = new ArrayList<>();
    List<Shard> shards = new ArrayList<>();
    List<Integer> shardNumbers = scope.preference().shardNumbers();
    int firstOrdinal = 0;
    for (IndexResolver.SearchTarget target :
        IndexResolver.resolveSearchTargets(
            state, scope.indices(), scope.options(), scope.routingValues())) {
      IndexMetadata metadata = target.index().metadata();
      Query filter =
          target.filters().isEmpty()
              ? null
              : new Query.Bool(
                  List.of(),
                  List.of(),
                  target.filters().stream().map(filterParser).toList(),
                  List.of(),
                  null);
      Index index = new Index(metadata, firstOrdinal, filter);
      indices.add(index);
      List<String> routingValues = target.routingValues();
      Set<Integer> routedNumbers =
          routingValues == null
              ? null
              : routingValues.stream()
                  .map(value -> DocumentRouting.computeShardNumber(metadata, value))
                  .collect(Collectors.toSet());
      for (int number = 0; number < metadata.shardCount(); number++) {
        if ((routedNumbers == null || routedNumbers.contains(number))
            && (shardNumbers.isEmpty() || shardNumbers.contains(number))) {
          shards.add(new Shard(index, number));
        }
      }
      firstOrdinal += metadata.shardCount();
    }
    return new SearchTargets(indices, shards, scope.preference(), 0, Map.of());
  }

  public SearchTargets withShards(List<Shard> newShards) {
    return new SearchTargets(indices, newShards, preference, contextId, contextPeers);
  }

  /** Returns these targets with {@code filter} on every index. */
  public SearchTargets withFilter(Query filter) {
    Map<Integer, Index> filteredByOrdinal = new LinkedHashMap<>();
    indices.forEach(
        index ->
            filteredByOrdinal.put(
                index.firstOrdinal, new Index(index.metadata, index.firstOrdinal, filter)));
    return new SearchTargets(
        List.copyOf(filteredByOrdinal.values()),
        shards.stream()
            .map(
                shard ->
                    new Shard(
                        requireNonNull(filteredByOrdinal.get(shard.index.firstOrdinal)),
                        shard.number))
            .toList(),
        preference,
        contextId,
        contextPeers);
  }

  public SearchTargets withPreference(Preference newPreference) {
    return new SearchTargets(indices, shards, newPreference, contextId, contextPeers);
  }

  public SearchTargets withContext(long newContextId, Map<Integer, SearchPeer> peersByOrdinal) {
    return new SearchTargets(indices, shards, Preference.NONE, newContextId, peersByOrdinal);
  }

  /** Throws a 400 if {@code hits} reaches past an index's {@code index.max_result_window}. */
  public void checkResultWindow(HitsRequest hits, boolean scroll) {
    long window = (long) hits.from() + hits.size();
    for (Index index : indices) {
      int maxWindow = IndexSettings.MAX_RESULT_WINDOW.getValue(index.metadata().settings());
      if (window > maxWindow) {
        Failure reason =
            WulanException.createIllegalArgument(
                    (scroll
                            ? "Batch size is too large, size"
                            : "Result window is too large, from + size")
                        + " must be less than or equal to: ["
                        + maxWindow
                        + "] but was ["
                        + window
                        + (scroll
                            ? "]. Scroll batch sizes cost as much memory as result windows so they are controlled by"
                            : "]. See the scroll api for a more efficient way to request large data sets. This limit can be set by changing")
                        + " the [index.max_result_window] index level setting."
                        + (scroll ? "" : " To page further, use [search_after]."))
                .getFailure();
        throw SearchFailures.createSearchFailure(
            List.of(new Shard(index, 0).toFailure(null, reason)), 1);
      }
    }
  }
}
