package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DeferredHit;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.Hits;
import wulan.coordinator.search.protocol.HitQuota;
import wulan.coordinator.search.protocol.SearchMessages.QueryResult;
import wulan.coordinator.search.protocol.SearchMessages.RunQuery;
import wulan.coordinator.search.protocol.SearchMessages.SmallQueryResult;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.scatter.NodePart;
import wulan.engineapi.search.PartialResult;
import wulan.runtime.codec.EncodedMessage;

/** One node's result, whose hits gain their content as they are fetched. One thread at a time. */
final class NodeResult {
  private record TopHitKey(List<Integer> path, int shardOrdinal, int doc) {
    TopHitKey(DeferredHit deferred) {
      this(deferred.path(), deferred.hit().shardOrdinal(), deferred.hit().doc());
    }
  }

  final SearchPeer peer;
  final List<SearchTargets.Shard> shards;
  final HitQuota quota;
  final long fetchId;
  final boolean truncated;
  final boolean hasDeferredHits;
  long reservedBytes;
  private final Map<TopHitKey, HitContent> topHitContents = new HashMap<>();

  /** Null once it is decoded, so that the result takes its heap only once. */
  private @Nullable EncodedMessage encodedResult;

  private @Nullable PartialResult result;

  NodeResult(NodePart part) {

    this.peer = part.peer();
    this.shards = part.shards();
    this.quota = ((RunQuery) part.operation()).quota();
    this.reservedBytes = part.estimateBytes();
    if (part.result() instanceof SmallQueryResult small) {
      this.fetchId = small.fetchId();
      this.truncated = small.truncated();
      this.hasDeferredHits = false;
      this.result = small.result();
    } else {
      QueryResult large = (QueryResult) part.result();
      this.fetchId = large.fetchId();
      this.truncated = large.truncated();
      this.hasDeferredHits = large.hasDeferredHits();
      this.encodedResult = large.result();
    }
  }

  PartialResult getResult() {
    if (result == null) {
      result = PartialResult.decodeResult(requireNonNull(encodedResult));
      encodedResult = null;
    }
    return result;
  }

  Hits getHits() {
    return getResult().hits();
  }

  /** Replaces the hits at {@code ranks} with the parallel {@code fetchedHits}. */
  void addPageHits(int[] ranks, List<Hit> fetchedHits) {
    List<Hit> hits = new ArrayList<>(getHits().hits());
    for (int i = 0; i < ranks.length; i++) {
      hits.set(ranks[i], fetchedHits.get(i));
    }
    result = getResult().withHits(hits);
  }

  /** Keeps the content of {@code deferredHits}, which is in the parallel {@code fetchedHits}. */
  void addTopHits(List<DeferredHit> deferredHits, List<Hit> fetchedHits) {
    for (int i = 0; i < deferredHits.size(); i++) {
      topHitContents.put(
          new TopHitKey(deferredHits.get(i)), requireNonNull(fetchedHits.get(i).content()));
    }
  }

  @Nullable HitContent findContent(DeferredHit deferred) {
    return topHitContents.get(new TopHitKey(deferred));
  }
}
