package wulan.engine.query;

import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;

/**
 * What the {@code knn} queries of one search in one index share. Thread-safe.
 *
 * @param aliasFilter what every neighbor must match, or null
 * @param aliasNowMillis the value of {@code now} in {@code aliasFilter}, which no cursor changes
 * @param isRepeatable whether several requests search the same readers, as those of a scroll do.
 *     They must find the same neighbors, so they use no clusters, which change in the background
 * @param fields receives the field of each compiled query
 */
public record KnnScope(
    @Nullable Query aliasFilter, long aliasNowMillis, boolean isRepeatable, Set<String> fields) {
  public KnnScope(@Nullable Query aliasFilter, long aliasNowMillis, boolean isRepeatable) {
    this(aliasFilter, aliasNowMillis, isRepeatable, new CopyOnWriteArraySet<>());
  }
}
