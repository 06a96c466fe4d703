package wulan.replication;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.state.IndexMetadata;

/** Interprets document sources for the primary. CPU-bound and thread-safe. */
public interface DocumentProcessor {
  /**
   * Parses {@code source} so completely that indexing it cannot fail on any copy. Returns null if
   * the mapping covers it, or else a mapping patch with its new fields. Throws a 400 if invalid.
   */
  @Nullable JsonNode validateDocument(IndexMetadata index, String id, byte[] source);

  /**
   * Combines the patches of one request; where two give a field different types, the first wins.
   */
  JsonNode combineMappingPatches(IndexMetadata index, List<JsonNode> patches);

  /** Deep-merges {@code partial} into {@code source}; returns null if that changes nothing. */
  byte @Nullable [] mergeSource(byte[] source, byte[] partial);
}
