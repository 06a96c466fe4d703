package wulan.api.document;

import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteResult;
import wulan.runtime.Failure;

/**
 * The outcome of one {@link DocumentWrite}.
 *
 * @param index the concrete index, or the requested name if it could not be resolved
 * @param id null if the write failed before an ID was generated
 * @param substitute non-null exactly if a successful update has requested its source, and {@code
 *     result} has none
 */
public record WriteOutcome(
    String index, @Nullable String id, WriteResult result, @Nullable SourceSubstitute substitute) {
  /** What an update returns if its result has no source. */
  public sealed interface SourceSubstitute {}

  /** The update's own version, which a get has found, with the requested fields. */
  public record CurrentDocument(long seqNo, long primaryTerm, byte[] source)
      implements SourceSubstitute {}

  /** The update has left no document. */
  public record DeletedDocument() implements SourceSubstitute {}

  /** The client's authorization has ended, the get has failed, or the version was replaced. */
  public record UnreadableDocument(Failure failure) implements SourceSubstitute {}

  public WriteOutcome(String index, @Nullable String id, WriteResult result) {
    this(index, id, result, null);
  }
}
