package wulan.rest.http;

import wulan.runtime.Callback;

/** Serves one kind of REST request in two steps, so that a bad request has no side effect. */
@FunctionalInterface
public interface RestHandler {
  /** The second step. Runs on the data loop; a thrown exception becomes the error response. */
  @FunctionalInterface
  interface Action {
    void executeAction(Callback<RestResponse> callback);
  }

  /** An action that only hands work to a loop, and so runs on the thread that has prepared it. */
  @FunctionalInterface
  interface ThreadSafeAction extends Action {}

  /**
   * Parses {@code request}, on any thread. Afterwards, a query parameter that was not read is a
   * 400, and so is a body that was not read.
   */
  Action prepareAction(RestRequest request);

  /** Returns whether the body's lines are parsed one at a time, which takes far less heap. */
  default boolean parsesBodyByLine() {
    return false;
  }

  /**
   * Returns whether the handler reports on the node itself, and so must answer on a node without
   * the state lease, to the credentials that the node last knew.
   */
  default boolean isDiagnostic() {
    return false;
  }

  /** Returns {@code handler} as one for which {@link #isDiagnostic} holds. */
  static RestHandler markDiagnostic(RestHandler handler) {
    return new RestHandler() {
      @Override
      public Action prepareAction(RestRequest request) {
        return handler.prepareAction(request);
      }

      @Override
      public boolean isTextByDefault() {
        return handler.isTextByDefault();
      }

      @Override
      public boolean isDiagnostic() {
        return true;
      }
    };
  }

  /** Returns whether the response is text unless the request asks for JSON. */
  default boolean isTextByDefault() {
    return false;
  }
}
