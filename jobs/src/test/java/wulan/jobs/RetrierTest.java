package wulan.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.task.Scheduler;

class RetrierTest {
  private long nowNanos;
  private int attemptCount;

  /** Each of the first four attempts fails after 20 s, and the timeout is 10 s. */
  @ParameterizedTest
  @CsvSource({"100, success, 5", "0, failure, 2"})
  void countsOnlyTheTimeWithoutProgress(
      int itemsPerAttempt, String expectedOutcome, int expectedAttemptCount) {
    Scheduler inlineScheduler =
        (Scheduler)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("getNanos")) {
                    return nowNanos;
                  }
                  ((Runnable) arguments[arguments.length - 1]).run();
                  return null;
                });
    List<String> outcomes = new ArrayList<>();

    new Retrier(inlineScheduler, Nanos.ofSeconds(10))
        .<String>runStep(
            reply -> {
              nowNanos += Nanos.ofSeconds(20);
              if (++attemptCount == 5) {
                reply.onSuccess("success");
              } else {
                reply.onFailure(
                    new Failure(503, "unavailable_shards_exception", "the deadline has passed")
                        .withDetail(
                            "remaining_items",
                            String.valueOf(1000 - attemptCount * itemsPerAttempt))
                        .toException());
              }
            },
            () -> false,
            Callback.createCallback(outcomes::add, _ -> outcomes.add("failure")));

    assertThat(outcomes).containsExactly(expectedOutcome);
    assertThat(attemptCount).isEqualTo(expectedAttemptCount);
  }
}
