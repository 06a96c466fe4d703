package wulan.simulator.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.simulator.cluster.NodeProcess;

/** What all clients have sent and received, with the requests that still wait for a response. */
public final class ClientHistory {
  private static final Logger LOG = LoggerFactory.getLogger(ClientHistory.class);

  private record PendingRequest(NodeProcess process, String name) {}

  private final List<ClientCall> calls = new ArrayList<>();
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private long tick;

  /** Returns a logical time that is later than all earlier ones. */
  public long advanceTick() {
    return ++tick;
  }

  public void addCall(ClientCall call) {
    calls.add(call);
  }

  public <C extends ClientCall> List<C> listCalls(Class<C> type) {
    return calls.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Counts an event, for the report of what the runs have covered. */
  public void countEvent(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  public Map<String, Long> getCounters() {
    return Collections.unmodifiableMap(counters);
  }

  /**
   * Starts {@code request} on the data loop of {@code process}, and checks that it is answered at
   * most once.
   */
  public <T> void sendRequest(
      NodeProcess process, String name, Consumer<Callback<T>> request, Callback<T> callback) {
    long requestTick = advanceTick();
    pendingRequests.put(requestTick, new PendingRequest(process, name));
    LOG.info("tick {}: {} is sent to {}", requestTick, name, process.node());
    process.executeTask(
        () ->
            request.accept(
                Callback.createCallback(
                    result -> {
                      finishRequest(requestTick, name, "succeeded");
                      callback.onSuccess(result);
                    },
                    failure -> {
                      finishRequest(
                          requestTick, name, "failed with " + failure.getFailure().type());
                      callback.onFailure(failure);
                    })));
  }

  /** Describes a request that a running process has not answered, or returns null. */
  public @Nullable String findUnansweredRequest() {
    pendingRequests.values().removeIf(request -> !request.process.isRunning());
    return pendingRequests.entrySet().stream()
        .findFirst()
        .map(
            entry ->
                "%s has not answered the %s of tick %d"
                    .formatted(
                        entry.getValue().process.node(), entry.getValue().name, entry.getKey()))
        .orElse(null);
  }

  private void finishRequest(long requestTick, String name, String outcome) {
    if (pendingRequests.remove(requestTick) == null) {
      throw new AssertionError("the " + name + " of tick " + requestTick + " was answered twice");
    }
    LOG.info("tick {}: the {} of tick {} {}", tick, name, requestTick, outcome);
    countEvent(name + " " + outcome);
  }
}
