package wulan.rest.document;

import wulan.api.document.WriteOptions;
import wulan.api.write.RefreshPolicy;
import wulan.rest.http.RestRequest;
import wulan.runtime.Units;
import wulan.runtime.WulanException;

/** Parses the query parameters that every write request has. */
public final class WriteParameters {
  private WriteParameters() {}

  public static WriteOptions parseOptions(RestRequest request) {
    RefreshPolicy refresh =
        switch (request.getString("refresh", "false")) {
          case "false" -> RefreshPolicy.NONE;
          case "", "true" -> RefreshPolicy.IMMEDIATE;
          case "wait_for" -> RefreshPolicy.WAIT_FOR;
          default ->
              throw WulanException.createIllegalArgument(
                  "Unknown value for refresh: [" + request.getString("refresh") + "].");
        };
    long timeoutNanos = request.getNanos("timeout", WriteOptions.DEFAULT.timeoutNanos());
    return new WriteOptions(
        timeoutNanos < 0 ? Units.MAX_NANOS : timeoutNanos,
        refresh,
        parseRequiredCopyCount(request));
  }

  /**
   * As {@link #parseOptions}, with the part of the timeout that the wait for the lease has left.
   */
  static WriteOptions parseRemainingOptions(RestRequest request) {
    WriteOptions options = parseOptions(request);
    return request.getLeaseWaitNanos() == 0
        ? options
        : new WriteOptions(
            Math.max(0, options.timeoutNanos() - request.getLeaseWaitNanos()),
            options.refresh(),
            options.requiredCopyCount());
  }

  private static int parseRequiredCopyCount(RestRequest request) {
    String text = request.getString("wait_for_active_shards");
    if (text == null) {
      return WriteOptions.INDEX_DEFAULT;
    } else if (text.equals("all")) {
      return WriteOptions.ALL_COPIES;
    }
    int count = request.getInt("wait_for_active_shards", 1);
    if (count < 0) {
      throw WulanException.createIllegalArgument(
          "[wait_for_active_shards] must be [all] or at least 0, but was [" + count + "]");
    }
    return count;
  }
}
