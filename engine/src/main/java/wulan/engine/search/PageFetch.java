package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wulan.api.search.Hit;
import wulan.engine.document.IndexSchemas;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.IndexUuid;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;

/** Fetches a search's own hits from the shards of one node. Not thread-safe. */
final class PageFetch {
  private final ShardSearchRequest job;
  private final List<Shard> shards;
  private final IndexSchemas schemas;
  private final Map<IndexUuid, IndexFetch> fetchesByIndex = new HashMap<>(2);

  PageFetch(ShardSearchRequest job, List<Shard> shards, IndexSchemas schemas) {
    this.job = job;
    this.shards = shards;
    this.schemas = schemas;
  }

  /** Returns {@code hits} with their content. A hit from the {@link HitCache} keeps its doc. */
  List<Hit> fetchHits(List<Hit> hits, Runnable checkDeadline) throws IOException {
    List<Hit> fetchedHits = new ArrayList<>(hits);
    List<Hit> missedHits = new ArrayList<>(hits.size());
    int[] missedIndices = new int[hits.size()];
    try (ResponseBudget budget = MemoryBudgets.getCurrent().createResponseBudget()) {
      for (int i = 0; i < hits.size(); i++) {
        Shard shard = LuceneNodeSearcher.findShard(shards, hits.get(i));
        Hit cachedHit = getFetch(shard).findCachedHit(shard, hits.get(i));
        if (cachedHit == null) {
          missedIndices[missedHits.size()] = i;
          missedHits.add(hits.get(i));
        } else {
          checkDeadline.run();
          budget.reserveBytes(cachedHit.estimateContentBytes());
          fetchedHits.set(i, cachedHit);
        }
      }
      List<Hit> resolvedHits = IndexFetch.resolveDocs(shards, missedHits);
      for (int i = 0; i < resolvedHits.size(); i++) {
        checkDeadline.run();
        Shard shard = LuceneNodeSearcher.findShard(shards, resolvedHits.get(i));
        Hit fetchedHit = getFetch(shard).fetchHit(shard, resolvedHits.get(i));
        budget.reserveBytes(fetchedHit.estimateContentBytes());
        fetchedHits.set(missedIndices[i], fetchedHit);
      }
    }
    return fetchedHits;
  }

  private IndexFetch getFetch(Shard shard) {
    IndexFetch fetch = fetchesByIndex.get(shard.id().index());
    if (fetch == null) {
      fetch = new IndexFetch(job, shard, schemas);
      fetchesByIndex.put(shard.id().index(), fetch);
    }
    return fetch;
  }
}
