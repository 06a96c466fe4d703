package wulan.api.document;

import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;

/**
 * One write as a client addresses it.
 *
 * @param index an index or alias name
 * @param id null to generate one
 * @param requireAlias whether {@code index} must be an alias. A delete with it only never creates
 *     an index
 */
public record DocumentWrite(
    String index,
    @Nullable String id,
    @Nullable String routing,
    WriteItem.Action action,
    WriteItem.Condition condition,
    boolean requireAlias) {}
