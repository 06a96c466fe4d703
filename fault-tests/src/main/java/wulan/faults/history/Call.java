package wulan.faults.history;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * One HTTP request and the status of its response. Times are microseconds since the recording
 * began.
 *
 * @param node the base URL that the request was sent to
 * @param scheduledMicros when the open loop intended to send it; latency counts from here
 * @param status the HTTP status, {@link #NOT_SENT}, {@link #NO_RESPONSE} or {@link #MALFORMED}
 * @param error the error's type and reason; empty if there is none
 */
public record Call(
    String node, long scheduledMicros, long startMicros, long endMicros, int status, String error) {
  /** No connection was established, so the node never received the request. */
  public static final int NOT_SENT = -1;

  /** The connection broke or the client's timeout expired. */
  public static final int NO_RESPONSE = 0;

  /** The response is not JSON, or lacks the item of a bulk or multi-get request. */
  public static final int MALFORMED = 599;

  @JsonIgnore
  public boolean isVersionConflict() {
    return status == 409 && error.startsWith("version_conflict_engine_exception");
  }

  @JsonIgnore
  public long getLatencyMicros() {
    return endMicros - scheduledMicros;
  }

  /** Returns whether the status tells a client to send the request or the item again. */
  @JsonIgnore
  public boolean isRetryable() {
    return status == 429 || (status >= 502 && status <= 504);
  }

  /** Returns the call of one item of a bulk or multi-get request. */
  public Call withStatus(int itemStatus, String itemError) {
    return new Call(node, scheduledMicros, startMicros, endMicros, itemStatus, itemError);
  }
}
