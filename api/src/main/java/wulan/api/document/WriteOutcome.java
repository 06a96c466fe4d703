package wulan.api.document;

import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteResult;

/**
 * The outcome of one {@link DocumentWrite}.
 *
 * @param index the concrete index, or the requested name if it could not be resolved
 * @param id null if the write failed before an ID was generated
 */
public record WriteOutcome(String index, @Nullable String id, WriteResult result) {}
