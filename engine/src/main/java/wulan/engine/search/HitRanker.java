package wulan.engine.search;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchAfter;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;

/** The order of a {@link HitsRequest}, compiled for one index. Thread-safe. */
public final class HitRanker {
  private final HitsRequest request;
  private final List<SortColumn> columns;

  /** A field that cannot be sorted on is a 400. */
  public HitRanker(HitsRequest request, QueryCompiler compiler) {
    this.request = request;
    this.columns = new ArrayList<>(Math.max(1, request.sort().size()));
    request.sort().forEach(key -> columns.add(SortColumn.compileColumn(key, compiler)));
    if (columns.isEmpty()) {
      columns.add(new SortColumn.Score(true));
    }
  }

  HitsRequest getRequest() {
    return request;
  }

  /** Returns the sort keys, or the score if the request has none. */
  List<SortColumn> getColumns() {
    return columns;
  }

  /**
   * Returns the same position in terms of this index's keys. If no key equals one of the values, as
   * for 0.7 on an integer field, the position is directly before or after all hits with the nearest
   * key, and it has no values for the following sort keys.
   */
  @Nullable SearchAfter resolvePosition(@Nullable SearchAfter position) {
    SearchAfter after =
        position != null && position.allowsRounding() ? roundValues(position) : position;
    for (int i = 0; after != null && i < columns.size(); i++) {
      int order = columns.get(i).compareNearestKey(after, i);
      if (order != 0) {
        List<@Nullable Object> values = after.sortValues().subList(0, i + 1);
        return order > 0 ? SearchAfter.beforeValues(values) : SearchAfter.ofValues(values);
      }
    }
    return after;
  }

  private SearchAfter roundValues(SearchAfter position) {
    List<@Nullable Object> values = new ArrayList<>(position.sortValues());
    for (int i = 0; i < values.size(); i++) {
      values.set(i, columns.get(i).roundPositionValue(values.get(i)));
    }
    return position.withValues(values);
  }

  /** Returns a collector of all matches of one shard, for {@code top_hits}. */
  public ShardHitsCollector createCollector(ShardSnapshot snapshot, int shardOrdinal) {
    return new ShardHitsCollector(this, snapshot, shardOrdinal, request.getLimit(), null, true);
  }
}
