package wulan.runtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An error in OpenSearch's terms, as a value that can be sent between nodes.
 *
 * @param status the HTTP status, which only the REST layer reads; see {@link #getKind}
 * @param type the error type, such as {@code index_not_found_exception}
 * @param details further fields of the JSON error object, such as {@code index}
 */
public record Failure(
    int status, String type, String reason, Map<String, String> details, @Nullable Failure cause) {
  /**
   * The status of a request whose work continues without its client, or has partly applied. HTTP
   * libraries repeat a 408, a 429 and a 5xx, and OpenSearch's clients read a 409 as the result of a
   * job.
   */
  public static final int CONTINUING_STATUS = 424;

  public Failure(int status, String type, String reason) {
    this(status, type, reason, Map.of(), null);
  }

  public FailureKind getKind() {
    return FailureKind.classifyStatus(status);
  }

  /** Returns a failure with the same status and details, and without a cause. */
  public Failure withType(String newType) {
    return new Failure(status, newType, reason, details, null);
  }

  public Failure withReason(String newReason) {
    return new Failure(status, type, newReason, details, cause);
  }

  /** Returns a failure with the same status, whose cause is this failure. */
  public Failure wrapFailure(String outerType, String outerReason) {
    return wrapFailure(outerType, outerReason, Map.of());
  }

  public Failure wrapFailure(
      String outerType, String outerReason, Map<String, String> outerDetails) {
    return new Failure(status, outerType, outerReason, outerDetails, this);
  }

  public Failure withDetail(String name, String value) {
    Map<String, String> extendedDetails = new LinkedHashMap<>(details);
    extendedDetails.put(name, value);
    return new Failure(status, type, reason, extendedDetails, cause);
  }

  public Failure withCause(Failure newCause) {
    return new Failure(status, type, reason, details, newCause);
  }

  /** Returns this failure with at most {@code maxLength} code points of each reason and detail. */
  public Failure truncateTexts(int maxLength) {
    UnaryOperator<String> truncate =
        text ->
            text.codePointCount(0, text.length()) <= maxLength
                ? text
                : text.substring(0, text.offsetByCodePoints(0, maxLength - 3)) + "...";
    Map<String, String> truncatedDetails = new LinkedHashMap<>(details);
    truncatedDetails.replaceAll((_, value) -> truncate.apply(value));
    return new Failure(
        status,
        type,
        truncate.apply(reason),
        truncatedDetails,
        cause == null ? null : cause.truncateTexts(maxLength));
  }

  /** Returns whether clients send a request or a bulk item with this failure again. */
  public boolean isRetryable() {
    return getKind().isRetryable();
  }

  public WulanException toException() {
    return new WulanException(this);
  }
}
