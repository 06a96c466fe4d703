package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.engine.document.IndexSchemas;
import wulan.engine.index.Prefetcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.IndexUuid;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;
import wulan.state.index.IndexMetadata;

/** Fetches a search's own hits from the shards of one node. Not thread-safe. */
final class PageFetch {
  /** Bounds the cache lines that one batch of hits loads before it uses them. */
  private static final int BATCH_SIZE = 32;

  private final ShardSearchRequest job;
  private final List<Shard> shards;
  private final IndexSchemas schemas;
  private final Map<IndexUuid, IndexFetch> fetchesByIndex = new HashMap<>(2);
  private final Prefetcher prefetcher = new Prefetcher();
  private @Nullable IndexMetadata lastIndex;
  private @Nullable IndexFetch lastFetch;

  PageFetch(ShardSearchRequest job, List<Shard> shards, IndexSchemas schemas) {
    this.job = job;
    this.shards = shards;
    this.schemas = schemas;
  }

  /** Returns {@code hits} with their content. A hit from the {@link HitCache} keeps its doc. */
  List<Hit> fetchHits(List<Hit> hits, Runnable checkDeadline) throws IOException {
    List<Hit> fetchedHits = new ArrayList<>(hits);
    try (ResponseBudget budget = MemoryBudgets.getCurrent().createResponseBudget()) {
      for (int start = 0; start < hits.size(); start += BATCH_SIZE) {
        checkDeadline.run();
        fetchBatch(
            fetchedHits, start, Math.min(BATCH_SIZE, hits.size() - start), budget, checkDeadline);
      }
    }
    return fetchedHits;
  }

  /** Replaces {@code count} of {@code hits}, from the index {@code start} on. */
  private void fetchBatch(
      List<Hit> hits, int start, int count, ResponseBudget budget, Runnable checkDeadline)
      throws IOException {
    Shard[] hitShards = new Shard[count];
    long[] cacheKeys = new long[count];
    for (int i = 0; i < count; i++) {
      hitShards[i] = LuceneNodeSearcher.findShard(shards, hits.get(start + i));
    }
    for (int i = 0; i < count; i++) {
      cacheKeys[i] = getFetch(hitShards[i]).computeCacheKey(hitShards[i], hits.get(start + i));
    }
    HitCache.prefetchEntries(cacheKeys, prefetcher);
    List<Hit> missedHits = new ArrayList<>(count);
    int[] missedIndices = new int[count];
    for (int i = 0; i < count; i++) {
      Hit cachedHit = getFetch(hitShards[i]).findCachedHit(hitShards[i], hits.get(start + i));
      if (cachedHit == null) {
        missedIndices[missedHits.size()] = i;
        missedHits.add(hits.get(start + i));
      } else {
        budget.reserveBytes(cachedHit.estimateContentBytes());
        hits.set(start + i, cachedHit);
      }
    }
    List<Hit> resolvedHits = IndexFetch.resolveDocs(shards, missedHits, prefetcher);
    for (int i = 0; i < resolvedHits.size(); i++) {
      checkDeadline.run();
      Shard shard = hitShards[missedIndices[i]];
      Hit fetchedHit = getFetch(shard).fetchHit(shard, resolvedHits.get(i));
      budget.reserveBytes(fetchedHit.estimateContentBytes());
      hits.set(start + missedIndices[i], fetchedHit);
    }
  }

  private IndexFetch getFetch(Shard shard) {
    if (lastFetch == null || shard.index() != lastIndex) {
      lastIndex = shard.index();
      lastFetch =
          fetchesByIndex.computeIfAbsent(
              shard.id().index(), _ -> new IndexFetch(job, shard, schemas));
    }
    return lastFetch;
  }
}
