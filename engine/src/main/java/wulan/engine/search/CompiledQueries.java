package wulan.engine.search;

import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchBody;
import wulan.engine.document.IndexSchemas;
import wulan.engine.query.QueryCompiler;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;

/**
 * The queries of one search, compiled for one index. All tasks of the search on a node share them,
 * so a compiled query must be thread-safe.
 *
 * @param compiler has counted these queries toward the limits of the search; a task uses a copy
 */
record CompiledQueries(
    QueryCompiler compiler, @Nullable Query aliasFilter, Query query, @Nullable Query postFilter) {
  /** {@code shard} is any of the index's shards. An invalid query is a 400. */
  static CompiledQueries compileQueries(
      ShardSearchRequest request, Shard shard, IndexSchemas schemas) {
    SearchBody body = request.body();
    QueryCompiler compiler =
        new QueryCompiler(shard.index(), schemas.getSchema(shard.index()), request.nowMillis())
            .setKnnScope(KnnExecutor.createScope(request, shard))
            .setConfined(body.isConfined());
    return new CompiledQueries(
        compiler,
        compiler.compileAliasFilter(),
        compiler.compileQuery(body.query()),
        body.postFilter() == null ? null : compiler.compileQuery(body.postFilter()));
  }
}
