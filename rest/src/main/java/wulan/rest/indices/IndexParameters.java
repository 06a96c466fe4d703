package wulan.rest.indices;

import java.util.List;
import wulan.rest.http.RestRequest;
import wulan.state.IndexOptions;

/** Parses the request parameters that select indices. */
public final class IndexParameters {
  private IndexParameters() {}

  /** Reads {@code ignore_unavailable}, {@code allow_no_indices} and {@code expand_wildcards}. */
  public static IndexOptions parseOptions(RestRequest request, IndexOptions defaults) {
    IndexOptions options =
        new IndexOptions(
            request.getBoolean("ignore_unavailable", defaults.ignoreUnavailable()),
            request.getBoolean("allow_no_indices", defaults.allowNoIndices()),
            defaults.expandVisible(),
            defaults.expandHidden());
    List<String> expandWildcards = request.getList("expand_wildcards");
    return expandWildcards.isEmpty() ? options : options.withExpandWildcards(expandWildcards);
  }
}
