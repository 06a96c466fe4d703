package wulan.bench.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A JSON file through which an operator changes a run while it lasts. Not thread-safe. */
public final class ControlFile {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /**
   * @param rate the operations per second of all generators together; null for the scheduled rate
   * @param excludedNodes the nodes that get no request, each as {@code HOST} or {@code HOST:PORT}
   * @param stop whether the run ends now
   */
  record Content(@Nullable Double rate, Set<String> excludedNodes, boolean stop) {
    Content {
      if (rate != null && !(rate >= 0 && Double.isFinite(rate))) {
        throw new IllegalArgumentException("rate must be at least 0, but was " + rate);
      }
      excludedNodes = Set.copyOf(Objects.requireNonNullElse(excludedNodes, Set.of()));
    }
  }

  private final Path file;
  private final Consumer<String> warningHandler;
  private Content content;
  private boolean isUnreadable;

  /**
   * @param warningHandler receives a message when the file becomes unreadable
   * @throws IOException if the file is not valid now
   */
  public ControlFile(Path file, Consumer<String> warningHandler) throws IOException {
    this.file = file;
    this.warningHandler = warningHandler;
    content = parseFile(file);
  }

  /** Returns the latest valid content, so that a partly written file does not end a run. */
  Content readContent() {
    try {
      content = parseFile(file);
      isUnreadable = false;
    } catch (IOException e) {
      if (!isUnreadable) {
        warningHandler.accept("keeping the previous content of " + file + ": " + e.getMessage());
      }
      isUnreadable = true;
    }
    return content;
  }

  private static Content parseFile(Path file) throws IOException {
    Content parsed = MAPPER.readValue(file.toFile(), Content.class);
    if (parsed == null) {
      throw new IOException(file + " must contain a JSON object, but contained null");
    }
    return parsed;
  }
}
