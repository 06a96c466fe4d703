package wulan.rest.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.rest.http.RestRequest;

/**
 * Parses the query parameters {@code _source}, {@code _source_includes} and {@code
 * _source_excludes}.
 */
public final class SourceParameters {
  private SourceParameters() {}

  /** Returns null if the request has none of the parameters. */
  public static @Nullable SourceFilter parseSourceFilter(RestRequest request) {
    String source = request.getString("_source");
    List<String> includes = request.getValues("_source_includes");
    List<String> excludes = request.getValues("_source_excludes");
    if (source == null && includes.isEmpty() && excludes.isEmpty()) {
      return null;
    }
    if ("false".equals(source)) {
      return SourceFilter.NONE;
    }
    return new SourceFilter(
            true,
            includes.isEmpty() && !"true".equals(source) ? request.getValues("_source") : includes,
            excludes)
        .checkPatternCount();
  }
}
