package wulan.state.backup;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * What a snapshot holds, and where it is stored.
 *
 * @param indices an index expression; an empty one selects all indices
 * @param partial whether the snapshot starts although a shard has no primary, and lets its indices
 *     be deleted while it runs
 * @param includeGlobalState whether it holds the templates and the persistent cluster settings
 * @param metadata the user's own object, which is only shown
 */
public record SnapshotSpec(
    String repository,
    List<String> indices,
    boolean ignoreUnavailable,
    boolean partial,
    boolean includeGlobalState,
    JsonNode metadata) {}
