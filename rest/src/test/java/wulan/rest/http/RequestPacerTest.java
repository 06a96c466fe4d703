package wulan.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Nanos;

/** Clients in virtual time, whose requests take 1 to 5 ms after their start. */
class RequestPacerTest {
  private static final long INTERVAL_NANOS = Nanos.ofMillis(20);

  private record Event(long nanos, Runnable action) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Event> events =
      new PriorityQueue<>((first, second) -> Long.compare(first.nanos, second.nanos));
  private final List<Long> startNanos = new ArrayList<>();
  private long nowNanos = Nanos.ofSeconds(1_700_000_000);
  private long longestDelayNanos;
  private List<RequestPacer> pacers = createPacers(1);

  @ParameterizedTest
  @ValueSource(ints = {150, 400, 900, 5000})
  void startsIndependentRequestsAtMultiplesOfTheInterval(int rate) {
    sendIndependentRequests(rate, 5);

    sendIndependentRequests(rate, 60);

    assertThat(startNanos.stream().filter(nanos -> nanos % INTERVAL_NANOS == 0).count())
        .isGreaterThan(startNanos.size() * 90L / 100);
    assertThat(longestDelayNanos).isBetween(INTERVAL_NANOS * 9 / 10, INTERVAL_NANOS);
  }

  @Test
  void keepsPacingAfterAPauseThatShiftsRequestsIntoAProbe() {
    RequestPacer pacer = pacers.getFirst();
    sendIndependentRequests(300, 7);
    runUntil(nowNanos + Nanos.ofMillis(500));
    sendBurst(100);
    // The clock has started at a multiple of 4 s, so the next cycle begins with a probe.
    runUntil(Math.ceilDiv(nowNanos, Nanos.ofSeconds(1)) * Nanos.ofSeconds(1));
    assertThat(pacer.recordArrival()).as("delay in the probe").isZero();
    sendBurst(100);

    sendIndependentRequests(300, 3);

    assertThat(startNanos.stream().filter(nanos -> nanos % INTERVAL_NANOS == 0).count())
        .isGreaterThan(startNanos.size() * 85L / 100);
  }

  @Test
  void ticksDivideTheIntervalUntilTheRequestsStop() {
    RequestPacer pacer = pacers.getFirst();
    assertThat(pacer.computeTickDelayNanos(0)).isZero();
    sendIndependentRequests(300, 6);
    long tickNanos = INTERVAL_NANOS / 7;
    runUntil(Math.ceilDiv(nowNanos, INTERVAL_NANOS) * INTERVAL_NANOS);

    assertThat(pacer.computeTickDelayNanos(0)).isEqualTo(tickNanos);
    assertThat(pacer.computeTickDelayNanos(0.5)).isEqualTo(tickNanos / 2);

    runUntil(nowNanos + Nanos.ofMillis(1200));
    assertThat(pacer.computeTickDelayNanos(0)).isZero();
  }

  @Test
  void delaysNoRequestAtALowRate() {
    sendIndependentRequests(40, 60);

    assertThat(longestDelayNanos).isZero();
  }

  @Test
  void delaysNoRequestOfASingleSequentialClient() {
    countSequentialRequests(1, 20);

    assertThat(longestDelayNanos).isZero();
  }

  @Test
  void delaysNoRequestAfterAnIdleSecond() {
    sendIndependentRequests(500, 10);
    runUntil(nowNanos + Nanos.ofSeconds(2));

    countSequentialRequests(1, 3);

    assertThat(longestDelayNanos).isZero();
  }

  @Test
  void delaysNoRequestWithAnIntervalOfZero() {
    pacers.getFirst().setMaxInterval(0);

    sendIndependentRequests(500, 10);

    assertThat(longestDelayNanos).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 4", "1, 32", "4, 4", "4, 32", "20, 8", "20, 64"})
  void sequentialClientsKeepMostOfTheirThroughput(int nodeCount, int clientCount) {
    pacers = createPacers(nodeCount);
    sendIndependentRequests(300 * nodeCount, 8);
    countSequentialRequests(clientCount, 5);

    int adaptiveCount = countSequentialRequests(clientCount, 40);

    pacers.forEach(pacer -> pacer.setMaxInterval(0));
    assertThat(adaptiveCount).isGreaterThan(countSequentialRequests(clientCount, 40) * 85 / 100);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3600, 3600})
  void resumesAfterAJumpOfTheClock(long jumpSeconds) {
    sendIndependentRequests(300, 5);
    nowNanos += Nanos.ofSeconds(jumpSeconds);

    sendIndependentRequests(300, 6);

    assertThat(longestDelayNanos).isBetween(1L, INTERVAL_NANOS);
  }

  private List<RequestPacer> createPacers(int nodeCount) {
    List<RequestPacer> created = new ArrayList<>();
    for (int i = 0; i < nodeCount; i++) {
      created.add(new RequestPacer(() -> nowNanos));
      created.getLast().setMaxInterval(INTERVAL_NANOS);
    }
    return created;
  }

  private void sendIndependentRequests(int rate, int seconds) {
    long endNanos = startPhase(seconds);
    while (nowNanos < endNanos) {
      sendRequest(() -> {});
      runUntil(nowNanos + (long) (random.nextExponential() * 1e9 / rate));
    }
    runUntil(nowNanos + 2 * INTERVAL_NANOS);
  }

  private void sendBurst(int requestCount) {
    for (int i = 0; i < requestCount; i++) {
      sendRequest(() -> {});
    }
  }

  private int countSequentialRequests(int clientCount, int seconds) {
    long endNanos = startPhase(seconds);
    for (int i = 0; i < clientCount; i++) {
      sendSequentially(endNanos);
    }
    runUntil(endNanos + 2 * INTERVAL_NANOS);
    return startNanos.size();
  }

  private long startPhase(int seconds) {
    startNanos.clear();
    longestDelayNanos = 0;
    return nowNanos + Nanos.ofSeconds(seconds);
  }

  private void sendSequentially(long endNanos) {
    if (nowNanos < endNanos) {
      sendRequest(() -> sendSequentially(endNanos));
    }
  }

  private void sendRequest(Runnable onResponse) {
    RequestPacer pacer = pacers.get(random.nextInt(pacers.size()));
    long delayNanos = pacer.recordArrival();
    longestDelayNanos = Math.max(longestDelayNanos, delayNanos);
    startNanos.add(nowNanos + delayNanos);
    events.add(
        new Event(
            nowNanos + delayNanos + random.nextLong(Nanos.ofMillis(1), Nanos.ofMillis(5)),
            () -> {
              pacer.recordCompletion();
              onResponse.run();
            }));
  }

  private void runUntil(long endNanos) {
    while (!events.isEmpty() && events.element().nanos <= endNanos) {
      Event event = events.remove();
      nowNanos = event.nanos;
      event.action.run();
    }
    nowNanos = endNanos;
  }
}
