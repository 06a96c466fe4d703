package wulan.engine.index.format;

import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.search.Sort;
import org.jspecify.annotations.Nullable;

/**
 * What a new segment's order is selected for, and its format. The order changes only the speed of
 * searches.
 *
 * @param indexSort the keys of the {@code index.sort.*} settings, which come first, or null
 * @param filterShares the {@link FilterStatistics#getShares} of the shard. If they are empty, the
 *     segment is ordered for the shares that its largest input was ordered for
 * @param isPointField tells whether the mapping has a field as a {@code geo_point}
 * @param formatVersion the version that every node of the cluster can read
 */
public record OrderGoal(
    @Nullable Sort indexSort,
    Map<String, Float> filterShares,
    Predicate<String> isPointField,
    int formatVersion) {}
