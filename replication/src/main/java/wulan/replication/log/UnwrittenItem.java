package wulan.replication.log;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;

/**
 * The result of a request item that wrote nothing, although a later item wrote the same document. A
 * retry of the request cannot execute the item again, because it would undo the later one.
 *
 * @param failure null for a no-op, whose numbers are those of the unchanged document
 */
public record UnwrittenItem(
    int itemIndex, @Nullable Failure failure, long version, long seqNo, long primaryTerm) {}
