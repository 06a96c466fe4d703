package wulan.api.page;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;

/**
 * A {@code hybrid} query. The query of its search is the union of {@code queries}.
 *
 * @param depth how many of each query's best hits, over all shards, are fused
 * @param fusion null until the coordinator has resolved the stored pipeline
 */
public record Hybrid(List<Query> queries, int depth, @Nullable Fusion fusion) {}
