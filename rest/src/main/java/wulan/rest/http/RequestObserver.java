package wulan.rest.http;

/** Sees each completed request, on an HTTP thread. */
@FunctionalInterface
public interface RequestObserver {
  void onRequestCompleted(CompletedRequest request);

  default RequestObserver addObserver(RequestObserver other) {
    return request -> {
      onRequestCompleted(request);
      other.onRequestCompleted(request);
    };
  }
}
