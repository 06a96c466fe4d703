package wulan.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Appends the results of a run to a file while it lasts, as one JSON object a line. A line has an
 * {@code epoch_s}, and either a {@code message} or the operations that were scheduled in that
 * second. Operations that complete after their second's line get a further line. Thread-safe.
 */
public final class IntervalLog implements Closeable {
  /** The age at which a second is written, so that most seconds need one line. */
  private static final int WRITE_DELAY_SECONDS = 2;

  private static final int MAX_MESSAGES_PER_FLUSH = 3;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Writer writer;
  private final long firstEpochSecond;
  private final ScheduledExecutorService flusher = Executors.newSingleThreadScheduledExecutor();
  private final NavigableMap<Long, Interval> unwrittenIntervals = new TreeMap<>();
  private final List<ObjectNode> unwrittenMessages = new ArrayList<>();

  /** {@code firstEpochSecond} is the start of the measured interval. */
  public IntervalLog(Path file, long firstEpochSecond) throws IOException {
    writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    this.firstEpochSecond = firstEpochSecond;
    flusher.scheduleWithFixedDelay(
        () -> writeLines(Instant.now().getEpochSecond() - WRITE_DELAY_SECONDS),
        1,
        1,
        TimeUnit.SECONDS);
  }

  /**
   * Merges logs into windows of {@code windowSeconds}, from {@code fromEpochSecond} until before
   * {@code toEpochSecond}. Returns the windows that have a line, each with its {@code epoch_s}. A
   * last line without a line break is ignored, because its generator may still be writing it.
   */
  public static List<ObjectNode> mergeWindows(
      List<Path> files, long fromEpochSecond, long toEpochSecond, int windowSeconds)
      throws IOException {
    NavigableMap<Long, Interval> windows = new TreeMap<>();
    for (Path file : files) {
      String text = Files.readString(file);
      for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
        JsonNode entry = MAPPER.readTree(line);
        long second = entry.required("epoch_s").asLong();
        if (second >= fromEpochSecond && second < toEpochSecond && entry.has("operations")) {
          long windowStart = second - (second - fromEpochSecond) % windowSeconds;
          windows.computeIfAbsent(windowStart, _ -> new Interval()).addJson(entry);
        }
      }
    }
    return describeIntervals(windows);
  }

  /** Writes all remaining lines. */
  @Override
  public void close() throws IOException {
    flusher.close();
    try (writer) {
      writeLines(Long.MAX_VALUE);
    }
  }

  /** {@code secondIndex} counts from the start of the measured interval. */
  synchronized void updateSecond(int secondIndex, Consumer<Interval> update) {
    update.accept(getInterval(firstEpochSecond + secondIndex));
  }

  /** Counts a wrong answer in the current second. Its message is kept before those of errors. */
  synchronized void recordViolation(String message) {
    getInterval(Instant.now().getEpochSecond()).recordViolation();
    addMessage(message, 2 * MAX_MESSAGES_PER_FLUSH);
  }

  synchronized void recordError(Object error) {
    addMessage(error, MAX_MESSAGES_PER_FLUSH);
  }

  private void addMessage(Object message, int maxMessageCount) {
    if (unwrittenMessages.size() < maxMessageCount) {
      unwrittenMessages.add(
          createLine(Instant.now().getEpochSecond()).put("message", message.toString()));
    }
  }

  private Interval getInterval(long epochSecond) {
    return unwrittenIntervals.computeIfAbsent(epochSecond, _ -> new Interval());
  }

  /** Encodes and writes outside the lock, which the sending threads need. */
  private void writeLines(long endEpochSecond) {
    NavigableMap<Long, Interval> intervals;
    List<ObjectNode> lines;
    synchronized (this) {
      intervals = new TreeMap<>(unwrittenIntervals.headMap(endEpochSecond));
      unwrittenIntervals.headMap(endEpochSecond).clear();
      lines = new ArrayList<>(unwrittenMessages);
      unwrittenMessages.clear();
    }
    lines.addAll(describeIntervals(intervals));
    try {
      for (ObjectNode line : lines) {
        writer.write(line + "\n");
      }
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the interval log: " + e.getMessage(), e);
    }
  }

  private static List<ObjectNode> describeIntervals(NavigableMap<Long, Interval> intervals) {
    return intervals.entrySet().stream()
        .map(entry -> entry.getValue().describeInto(createLine(entry.getKey())))
        .toList();
  }

  private static ObjectNode createLine(long epochSecond) {
    return MAPPER.createObjectNode().put("epoch_s", epochSecond);
  }
}
