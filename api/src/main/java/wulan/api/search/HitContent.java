package wulan.api.search;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;

/**
 * The fetched parts of a hit.
 *
 * @param externalVersion fetched with {@code version}; negative if the document has none
 * @param source the filtered source, or null if it was not requested
 * @param extras the further JSON fields of the hit ({@code fields}, {@code highlight}, {@code
 *     matched_queries}, {@code _explanation}, and {@code sort} if the sort values need formatting),
 *     or null if there are none; not to be modified
 */
public record HitContent(
    String index,
    String id,
    @Nullable String routing,
    long version,
    long externalVersion,
    long primaryTerm,
    byte @Nullable [] source,
    @Nullable JsonNode extras) {
  private static final long OVERHEAD_BYTES = 200;

  public HitContent withExtras(JsonNode newExtras) {
    return new HitContent(
        index, id, routing, version, externalVersion, primaryTerm, source, newExtras);
  }

  long estimateBytes() {
    return OVERHEAD_BYTES
        + (source == null ? 0 : source.length)
        + (extras == null ? 0 : Json.estimateBytes(extras));
  }
}
