package wulan.runtime;

/**
 * What a {@link Failure} means to its caller. Code below the REST layer decides by this value, and
 * never by the HTTP status. Of several failures, a response reports the first in this order.
 */
public enum FailureKind {
  /** The request is malformed or exceeds a limit, so every node would refuse it. */
  INVALID_REQUEST,
  /** The credential is missing, invalid or deleted. */
  UNAUTHENTICATED,
  /** A role or an index block does not permit the request. */
  FORBIDDEN,
  /** An index, document, search context or other resource of the request does not exist. */
  NOT_FOUND,
  /** The request contradicts the current version or state of its resource. */
  CONFLICT,
  /** A queue or a memory pool was full, and the request was not executed. */
  REJECTED,
  /** The caller has stopped waiting for the result. */
  ABANDONED,
  /** An I/O error, a full disk or a defect. The outcome is unknown. */
  INTERNAL_ERROR,
  /** A node, shard copy or master is unavailable. The outcome is unknown. */
  UNAVAILABLE,
  /** The timeout of the request has expired. The outcome is unknown. */
  TIMEOUT;

  static FailureKind classifyStatus(int status) {
    return switch (status) {
      case 401 -> UNAUTHENTICATED;
      case 403 -> FORBIDDEN;
      case 404 -> NOT_FOUND;
      case 409 -> CONFLICT;
      case 429 -> REJECTED;
      case 408, 499 -> ABANDONED;
      case 502, 503 -> UNAVAILABLE;
      case 504 -> TIMEOUT;
      default -> status < 500 ? INVALID_REQUEST : INTERNAL_ERROR;
    };
  }

  /**
   * Returns whether the request itself is the cause, so that a retry would fail in the same way.
   */
  public boolean isRequestError() {
    return this == INVALID_REQUEST
        || this == UNAUTHENTICATED
        || this == FORBIDDEN
        || this == NOT_FOUND
        || this == CONFLICT;
  }

  /** Returns whether a fault of the cluster is the cause, so that the outcome is unknown. */
  public boolean isServerError() {
    return this == INTERNAL_ERROR || this == UNAVAILABLE || this == TIMEOUT;
  }

  /** Returns whether clients retry a request or a bulk item that fails with this kind. */
  public boolean isRetryable() {
    return this == REJECTED || this == UNAVAILABLE || this == TIMEOUT;
  }
}
