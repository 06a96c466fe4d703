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
  /** What an update returns in place of the source of its own version. */
  public sealed interface SourceSubstitute {}

  /** A version of the document that was current after the update, with the requested fields. */
  public record CurrentDocument(long seqNo, long primaryTerm, byte[] source)
      implements SourceSubstitute {}

  /** The document was deleted after the update. */
  public record DeletedDocument() implements SourceSubstitute {}

  /** The client's authorization has ended, or the get of the current version has failed. */
  public record UnreadableDocument(Failure failure) implements SourceSubstitute {}

  public WriteOutcome(String index, @Nullable String id, WriteResult result) {
    this(index, id, result, null);
  }
}
