package wulan.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import wulan.runtime.task.BlockingExecutor;

/** An expected failure of a request, without a stack trace. Any other exception is a defect. */
public class WulanException extends RuntimeException {
  /** The type of a failure caused by an {@link IOException} in a {@link BlockingExecutor} task. */
  public static final String IO_FAILURE = "io_exception";

  private final transient Failure failure;

  public WulanException(Failure failure) {
    super(failure.type() + ": " + failure.reason(), null, false, false);
    this.failure = failure;
  }

  public WulanException(int status, String type, String reason) {
    this(new Failure(status, type, reason));
  }

  /** Returns a 400 for an invalid value. */
  public static WulanException createIllegalArgument(String reason) {
    return new WulanException(400, "illegal_argument_exception", reason);
  }

  /** Returns a 400 for a malformed request body. */
  public static WulanException createParsingError(String reason) {
    return new WulanException(400, "parsing_exception", reason);
  }

  /** Returns a 400 for a request with missing or contradictory parts. */
  public static WulanException createValidationError(String reason) {
    return new WulanException(
        400, "action_request_validation_exception", "Validation Failed: 1: " + reason + ";");
  }

  /** Returns a 429 for work that was refused, and not executed, because a queue is full. */
  public static WulanException createRejection(String reason) {
    return new WulanException(429, "rejected_execution_exception", reason);
  }

  /** Returns {@code exception} itself if it is expected, and a 500 that describes it otherwise. */
  public static WulanException convertException(Throwable exception) {
    return switch (exception) {
      case WulanException expected -> expected;
      case IOException ioException -> new WulanException(500, IO_FAILURE, ioException.toString());
      case UncheckedIOException unchecked -> convertException(requireNonNull(unchecked.getCause()));
      default -> new WulanException(500, "internal_error", exception.toString());
    };
  }

  public Failure getFailure() {
    return failure;
  }

  public FailureKind getKind() {
    return failure.getKind();
  }

  public boolean hasType(String type) {
    return failure.type().equals(type);
  }
}
