package wulan.engineapi.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.state.index.IndexMetadata;

/** Interprets document sources for the primary. CPU-bound and thread-safe. */
public interface DocumentProcessor {
  /** The source of a live document, and the mapping version that it was validated against. */
  record StoredSource(byte[] json, long mappingVersion) {}

  /**
   * Parses {@code source} so completely that indexing it cannot fail on any copy. Returns null if
   * the mapping covers it, or else a mapping patch with its new fields. Throws a 400 if invalid.
   *
   * @param storedSource gives the source that the document has now, or null. It is called only if a
   *     limit or a value would refuse {@code source}: what is stored already is accepted again.
   */
  @Nullable JsonNode validateDocument(
      IndexMetadata index, String id, byte[] source, Supplier<@Nullable StoredSource> storedSource);

  /** As {@link #validateDocument}, for a document that a reindex copies from another index. */
  default @Nullable JsonNode validateCopy(
      IndexMetadata index,
      String id,
      byte[] source,
      Supplier<@Nullable StoredSource> storedSource) {
    return validateDocument(index, id, source, storedSource);
  }

  /**
   * Returns true if {@code partial} alone shows that {@link #validateDocument} would return null
   * for {@code merged}, its merge into the source of {@code stored}. False leaves that undecided.
   */
  default boolean isValidEdit(
      IndexMetadata index, Operation stored, byte[] partial, byte[] merged) {
    return false;
  }

  /**
   * Returns a generous estimate of the bytes that indexing {@code operation} allocates, which is
   * also a measure of the time that it takes.
   */
  default long estimateIndexingBytes(IndexMetadata index, Operation operation) {
    return 0;
  }

  /** Selects the large values that validating a source needs. The others can be placeholders. */
  default ValueSelector selectIndexedValues(IndexMetadata index) {
    return ValueSelector.ALL;
  }

  /**
   * Selects the large values that merging {@code partial} needs. Throws a 400 if it is malformed.
   */
  default ValueSelector selectUpdatedValues(byte[] partial) {
    return ValueSelector.ALL;
  }

  /**
   * Replaces the fields of {@code source} that {@code partial} has, in whichever notation. Returns
   * null if that changes nothing.
   */
  byte @Nullable [] mergeSource(IndexMetadata index, byte[] source, byte[] partial);
}
