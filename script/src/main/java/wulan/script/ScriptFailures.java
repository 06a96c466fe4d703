package wulan.script;

import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.WulanException;
import wulan.script.library.ThrownException;
import wulan.script.syntax.CompileException;

/** Converts the errors of scripts to OpenSearch's {@code script_exception}. */
public final class ScriptFailures {
  public static final String TYPE = "script_exception";

  private static final int MAX_REASON_LENGTH = 1000;
  private static final int EXCERPT_LENGTH = 60;

  private ScriptFailures() {}

  static WulanException convertCompileError(String source, CompileException exception) {
    return createFailure(
        "compile error",
        source,
        exception.getOffset(),
        "illegal_argument_exception",
        String.valueOf(exception.getMessage()));
  }

  /** A cancellation, a timeout or a rejection is returned unchanged. */
  static RuntimeException convertRuntimeError(String source, int offset, Throwable error) {
    String type =
        error
            .getClass()
            .getSimpleName()
            .replaceAll("(?<=.)(?=[A-Z])", "_")
            .toLowerCase(Locale.ROOT);
    String reason = Objects.requireNonNullElse(error.getMessage(), type);
    switch (error) {
      case WulanException failure
          when !failure.getKind().isRequestError()
              || failure.getKind() == FailureKind.FORBIDDEN -> {
        return failure;
      }
      case UncheckedIOException failure -> {
        return failure;
      }
      case LinkageError defect -> {
        return WulanException.convertException(defect);
      }
      case WulanException failure -> {
        type = failure.getFailure().type();
        reason = failure.getFailure().reason();
      }
      case ThrownException thrown -> type = thrown.getType();
      case UnsupportedOperationException _ ->
          reason = "the collection is read-only or has a fixed length; change a copy of it";
      // The JVM's own messages name the classes of the library.
      case NullPointerException _
          when Objects.requireNonNullElse(error.getMessage(), "Cannot ").startsWith("Cannot ") ->
          reason = "a value is null";
      default -> {}
    }
    return createFailure("runtime error", source, offset, type, reason);
  }

  private static WulanException createFailure(
      String phase, String source, int offset, String causeType, String causeReason) {
    Failure cause = new Failure(400, causeType, causeReason).truncateTexts(MAX_REASON_LENGTH);
    int lineStart = source.lastIndexOf('\n', offset - 1) + 1;
    long lineNumber =
        1 + source.chars().limit(lineStart).filter(character -> character == '\n').count();
    String reason =
        "%s at line %d, column %d: %s"
            .formatted(phase, lineNumber, offset - lineStart + 1, cause.reason());
    Failure excerpt =
        new Failure(400, TYPE, "", Map.of("script", source.substring(offset)), null)
            .truncateTexts(EXCERPT_LENGTH);
    return excerpt.withReason(reason).withDetail("lang", "painless").withCause(cause).toException();
  }
}
