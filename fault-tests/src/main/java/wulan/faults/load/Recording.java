package wulan.faults.load;

import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import wulan.faults.history.Event;
import wulan.faults.history.History;

/** The clock, connections and events that all clients of one recording share. Thread-safe. */
public final class Recording implements AutoCloseable {
  private static final int MAX_REQUESTS_PER_NODE = 512;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  final HttpClient httpClient =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(CONNECT_TIMEOUT)
          .build();
  private final long startNanos = System.nanoTime();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final Map<String, Semaphore> permitsByNode = new ConcurrentHashMap<>();

  public long getTimeMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  /** Returns the events that have ended so far. */
  public History getHistory() {
    return new History(new ArrayList<>(events));
  }

  public Stream<Event> streamEvents() {
    return events.stream();
  }

  <T extends Event> T addEvent(T event) {
    events.add(event);
    return event;
  }

  /** Bounds the requests in flight to one node; those beyond the bound are recorded as not sent. */
  Semaphore getPermits(String node) {
    return permitsByNode.computeIfAbsent(node, _ -> new Semaphore(MAX_REQUESTS_PER_NODE));
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
