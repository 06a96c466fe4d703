package wulan.bench.http;

import java.util.function.Consumer;

/** A request that has not completed, with its deadline on the {@code System.nanoTime} clock. */
record Exchange(HttpCall call, long deadlineNanos, Consumer<HttpResult> callback) {
  boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  void failExchange(int status, String cause) {
    callback.accept(HttpResult.createFailure(status, cause));
  }
}
