package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.api.query.Query;
import wulan.api.suggest.Suggester;
import wulan.api.suggest.Suggestion;
import wulan.engine.column.SearchShard;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.suggest.ShardSuggester;

/** Runs the suggesters of a search on shards of one index. */
record IndexSuggester(QueryCompiler compiler) {
  List<Suggestion> computeSuggestions(List<Suggester> suggesters, List<ShardSnapshot> snapshots)
      throws IOException {
    List<List<Suggestion>> parts = new ArrayList<>(snapshots.size());
    for (ShardSnapshot snapshot : snapshots) {
      parts.add(
          new ShardSuggester(
                  compiler.getSchema(), snapshot.getReader(), query -> hasMatch(snapshot, query))
              .computeSuggestions(suggesters));
    }
    return Suggestion.mergeParts(parts);
  }

  private boolean hasMatch(ShardSnapshot snapshot, Query query) throws IOException {
    IndexSchema schema = compiler.getSchema();
    QueryPlan plan =
        new QueryPlan(
            compiler.copyCompiler().compileQuery(query),
            false,
            null,
            schema,
            searched -> new StatisticsSearcher(searched.getReader(), null, schema));
    SearchShard shard = SearchShard.getShard(snapshot);
    plan.bindShard(shard);
    DocSet matches = Workspace.getCurrent().acquireSet();
    boolean hasMatch = false;
    for (int segmentIndex = 0;
        segmentIndex < shard.getSegments().length && !hasMatch;
        segmentIndex++) {
      plan.findMatches(segmentIndex, matches);
      hasMatch = matches.trimSpan();
    }
    Workspace.getCurrent().returnSet(matches);
    return hasMatch;
  }
}
