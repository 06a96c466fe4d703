package wulan.coordinator.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import wulan.api.document.DocumentWrite;
import wulan.api.query.Query;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchedShard;
import wulan.runtime.Callback;
import wulan.runtime.Scheduler;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.IndexSettings;

/**
 * Deletes or reindexes in place the documents that match a query. Each write names the version that
 * the search saw. If the document has another by then, the primary evaluates the query on that one,
 * or reports a conflict if a document alone cannot decide the query. Single use.
 */
public final class MatchRewriter implements HitConverter {
  /** Indexes the current source again, with the current mapping. */
  public static final WriteItem.Action REINDEX =
      new WriteItem.Update("{}".getBytes(UTF_8), null, false, false);

  private final Scheduler scheduler;
  private final SearchCoordinator searches;
  private final DocumentCoordinator documents;
  private final WriteItem.Action action;
  private final Set<String> indexNames = new HashSet<>();
  private final Map<String, WriteFilter> filters = new HashMap<>();

  public MatchRewriter(
      Scheduler scheduler,
      SearchCoordinator searches,
      DocumentCoordinator documents,
      WriteItem.Action action) {
    this.scheduler = scheduler;
    this.searches = searches;
    this.documents = documents;
    this.action = action;
  }

  /** Refreshes the shards on which a search could otherwise miss an acknowledged write. */
  @Override
  public void prepareSearch(SearchRequest search, Callback<Unit> callback) {
    searches.resolveShards(
        search.scope(),
        callback.onResult(
            shards -> {
              List<ShardId> staleShards = new ArrayList<>();
              for (SearchedShard shard : shards) {
                if (indexNames.add(shard.index().name())) {
                  addFilter(shard, search.body().query());
                }
                if (shard.index().settings().getString(IndexSettings.REFRESH_INTERVAL.key())
                    != null) {
                  staleShards.add(new ShardId(shard.index().uuid(), shard.number()));
                }
              }
              documents.refreshShardsById(staleShards, callback);
            }));
  }

  @Override
  public DocumentWrite convertHit(Hit hit) {
    HitContent content = requireNonNull(hit.content());
    if (!indexNames.contains(content.index())) {
      throw new WulanException(
          409,
          "illegal_state_exception",
          "index ["
              + content.index()
              + "] was added to the request's indices as it started; send the request again");
    }
    return new DocumentWrite(
        content.index(),
        content.id(),
        content.routing(),
        action,
        new WriteItem.IfSeqNo(hit.seqNo(), content.primaryTerm()),
        false);
  }

  @Override
  public Map<String, WriteFilter> getFilters() {
    return filters;
  }

  private void addFilter(SearchedShard shard, Query query) {
    Query restricted =
        shard.aliasFilter() == null ? query : Query.Bool.createFiltered(query, shard.aliasFilter());
    if (WriteFilter.isDecidable(restricted)) {
      filters.put(shard.index().name(), new WriteFilter(restricted, scheduler.getWallMillis()));
    }
  }
}
