package wulan.coordinator.search;

import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.state.index.IndexMetadata;

/** A shard that a {@link SearchScope} selects, and the filter of the aliases that select it. */
public record SearchedShard(IndexMetadata index, int number, @Nullable Query aliasFilter) {}
