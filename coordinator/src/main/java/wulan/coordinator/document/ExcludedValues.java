package wulan.coordinator.document;

import wulan.api.document.RequestAuthorization;
import wulan.api.document.SourceFilter;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/** The values that a mapping's {@code _source} excludes, which are stored all the same. */
public final class ExcludedValues {
  private ExcludedValues() {}

  /**
   * Throws a 403 unless the client may pass the whole sources of {@code index} to a script or a
   * copy.
   */
  public static void authorizeAccess(RequestAuthorization authorization, IndexMetadata index) {
    if (!SourceFilter.parseMappingFilter(index.mapping().findSourceFilter())
            .equals(SourceFilter.ALL)
        && !authorization.administersIndex(index.name())) {
      throw new WulanException(
          403,
          "security_exception",
          "a script or a reindex can reveal the values that the [_source] of index [%s] excludes, so it needs the role [admin] on that index"
              .formatted(index.name()));
    }
  }
}
