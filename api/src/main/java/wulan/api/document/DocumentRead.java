package wulan.api.document;

import org.jspecify.annotations.Nullable;

/**
 * One get as a client addresses it.
 *
 * @param index an index or alias name
 * @param sourceFilter what the caller needs of the source. The result can have more, and an empty
 *     string, array or object in place of any other value, so the caller still applies the filter
 * @param needsMapping whether the result's index metadata must map every field of the document
 */
public record DocumentRead(
    String index,
    String id,
    @Nullable String routing,
    SourceFilter sourceFilter,
    boolean needsMapping) {
  /** Creates a get of the whole source or of none. */
  public DocumentRead(String index, String id, @Nullable String routing, boolean includeSource) {
    this(index, id, routing, includeSource ? SourceFilter.ALL : SourceFilter.NONE, false);
  }
}
