package wulan.rest.http;

/** Sees each completed request, on an HTTP thread. */
@FunctionalInterface
public interface RequestObserver {
  /**
   * {@code route} is the path template, such as {@code /{index}/_search}; empty if none matched.
   */
  void onRequestCompleted(String method, String route, RestResponse response, long durationNanos);
}
