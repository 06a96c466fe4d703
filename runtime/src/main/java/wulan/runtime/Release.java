package wulan.runtime;

/** Names this build. */
public final class Release {
  public static final String VERSION = "0.5.0";

  /** The {@code build_hash} of responses, whose version is that of the OpenSearch API. */
  public static final String BUILD_NAME = "wulan-search-" + VERSION;

  private Release() {}
}
