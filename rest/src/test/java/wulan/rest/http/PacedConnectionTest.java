package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.task.Scheduler;

/** The pacer is on, and its clock stands 15 ms before the next batch. */
class PacedConnectionTest {
  private static final long DELAY_MILLIS = 15;

  private final MemoryBudgets memory = new MemoryBudgets();
  private final List<Callback<RestResponse>> startedActions = new ArrayList<>();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final RequestBatch batch = new RequestBatch(channel.eventLoop());
  private long wallNanos;
  private final RequestPacer pacer = new RequestPacer(() -> wallNanos);

  @BeforeEach
  void startPacing() {
    pacer.setMaxInterval(Nanos.ofMillis(20));
    for (; wallNanos < Nanos.ofMillis(6505); wallNanos += Nanos.ofMillis(5)) {
      var _ = pacer.recordArrival();
    }
    channel.freezeTime();
    RestRouter router = new RestRouter();
    RestHandler.ThreadSafeAction action = startedActions::add;
    router.registerRoute(
        "GET",
        null,
        request -> {
          var _ = request.getString("index", "");
          return action;
        },
        "/{index}/_search",
        "/_search/scroll");
    Scheduler dataLoop =
        (Scheduler)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Scheduler.class}, (_, _, _) -> 0L);
    HttpServer server =
        new HttpServer(
            router,
            dataLoop,
            memory,
            Runnable::run,
            _ -> Authorizer.UNRESTRICTED,
            _ -> {},
            new ActiveRequests("/ready"),
            pacer,
            null,
            Runnable::run,
            1 << 20);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(),
            new HttpConnection(
                server,
                new BodyBudget(memory, 1 << 20),
                new ConnectionTimer(channel),
                new ConnectionPacer(pacer, batch)));
  }

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void startsASearchWithTheNextBatch() {
    sendAfterLongGap("/listings/_search");
    advanceMillis(DELAY_MILLIS - 1);
    assertThat(startedActions).isEmpty();

    advanceMillis(1);

    assertThat(completeAction()).startsWith("HTTP/1.1 200");
  }

  @Test
  void startsAScrollAtOnce() {
    sendAfterLongGap("/_search/scroll");

    assertThat(completeAction()).startsWith("HTTP/1.1 200");
  }

  @Test
  void refusesARequestAtOnce() {
    sendAfterLongGap("/listings/_search?%zz");

    assertThat(readOutput()).startsWith("HTTP/1.1 400");
  }

  @Test
  void keepsAPipelinedRequestBehindAWaitingOne() {
    sendAfterLongGap("/listings/_search");
    sendRequest("/_search/scroll");
    assertThat(startedActions).isEmpty();

    advanceMillis(DELAY_MILLIS);

    assertThat(completeAction()).startsWith("HTTP/1.1 200");
    assertThat(completeAction()).startsWith("HTTP/1.1 200");
  }

  @Test
  void abortsAWaitingReadOnceWhenTheNodeStops() {
    sendAfterLongGap("/listings/_search");

    channel.pipeline().fireUserEventTriggered(ActiveRequests.Abort.IF_READ);

    assertThat(readOutput()).startsWith("HTTP/1.1 503");
    advanceMillis(DELAY_MILLIS);
    assertThat(completeAction()).isEmpty();
  }

  @Test
  void startsTheRequestsOfASequentialConnectionAtOnce() {
    ConnectionPacer connection = new ConnectionPacer(pacer, batch);

    assertThat(countWaitingRequests(connection, 100, RequestPacer.MAX_TICK_NANOS)).isZero();
    assertThat(countWaitingRequests(connection, 1, Nanos.ofMillis(50))).as("one gap").isZero();
    assertThat(countWaitingRequests(connection, 100, 2 * RequestPacer.MAX_TICK_NANOS))
        .isEqualTo(100);
    assertThat(countWaitingRequests(connection, 100, RequestPacer.MAX_TICK_NANOS)).isEqualTo(5);
  }

  private int countWaitingRequests(ConnectionPacer connection, int requestCount, long gapNanos) {
    int waitingCount = 0;
    for (int i = 0; i < requestCount; i++) {
      List<String> starts = new ArrayList<>();
      connection.startRequest(true, () -> starts.add("start"), gapNanos);
      waitingCount += starts.isEmpty() ? 1 : 0;
      advanceMillis(DELAY_MILLIS);
      assertThat(starts).hasSize(1);
      connection.recordResponse(0);
    }
    return waitingCount;
  }

  /** Answers a first request, which never waits, and sends one to {@code target} 6 ms later. */
  private void sendAfterLongGap(String target) {
    sendRequest("/listings/_search");
    assertThat(completeAction()).startsWith("HTTP/1.1 200");
    for (long endNanos = System.nanoTime() + Nanos.ofMillis(6);
        endNanos - System.nanoTime() > 0; ) {
      LockSupport.parkNanos(Nanos.ofMillis(1));
    }
    sendRequest(target);
  }

  private void sendRequest(String target) {
    channel.writeInbound(Unpooled.copiedBuffer("GET " + target + " HTTP/1.1\r\n\r\n", UTF_8));
  }

  private void advanceMillis(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    channel.runPendingTasks();
  }

  /** Completes the only started action, and returns the connection's output. */
  private String completeAction() {
    assertThat(startedActions).hasSize(1);
    startedActions.removeFirst().onSuccess(RestResponse.ofJson(200, Json.createObject()));
    return readOutput();
  }

  private String readOutput() {
    channel.runPendingTasks();
    StringBuilder text = new StringBuilder();
    for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
      text.append(bytes.toString(UTF_8));
      bytes.release();
    }
    return text.toString();
  }
}
