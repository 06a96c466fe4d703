package wulan.master.service;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.master.DeferredRequestException;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.task.BlockingExecutor;

/**
 * The requests of one term, from arrival to outcome. A repeated request is executed once and gets
 * the same outcome while that is among the latest, and is refused afterwards. State loop only.
 */
final class RequestQueue {
  /** Beyond this, senders are told to retry. */
  private static final int CAPACITY = 32_768;

  /** The same for the encoded size of the requests, which are decoded one at a time. */
  private static final long CAPACITY_BYTES = 32 << 20;

  /** Executes a request, and returns its refusal or null. */
  @FunctionalInterface
  interface RequestExecutor {
    @Nullable Failure executeRequest(NodeIdentity sender, MasterCalls.Submit submit);
  }

  private record Key(NodeIdentity sender, long requestId) {}

  private static final class PendingRequest {
    final MasterCalls.Submit submit;
    final List<Callback<MasterCalls.Outcome>> replies = new ArrayList<>(1);

    /** The results of its preparations, which a cache holds only while they are reachable. */
    final List<Object> preparedResults = new ArrayList<>(0);

    @Nullable BackgroundResults backgroundResults;
    @Nullable Supplier<?> preparation;
    @Nullable Failure refusal;

    PendingRequest(MasterCalls.Submit submit) {
      this.submit = submit;
    }
  }

  private final int maxOutcomeCount;
  private final LinkedHashMap<Key, MasterCalls.Outcome> outcomes = new LinkedHashMap<>();

  /** The highest request ID of each process whose outcome has been discarded. */
  private final Map<NodeIdentity, Long> discardedRequestIds = new HashMap<>();

  private final LinkedHashMap<Key, PendingRequest> queued = new LinkedHashMap<>();
  private final Map<Key, PendingRequest> executed = new LinkedHashMap<>();
  private long queuedBytes;
  private @Nullable PendingRequest executing;

  /** The requests that wait for a preparation. That of the first one is running. */
  private final LinkedHashMap<Key, PendingRequest> deferred = new LinkedHashMap<>();

  private final BlockingExecutor preparationExecutor;
  private final Runnable requeueListener;

  RequestQueue(
      int maxOutcomeCount, BlockingExecutor preparationExecutor, Runnable requeueListener) {
    this.preparationExecutor = preparationExecutor;
    this.requeueListener = requeueListener;
    this.maxOutcomeCount = maxOutcomeCount;
  }

  int getQueuedCount() {
    return queued.size() + deferred.size();
  }

  /** Returns the results that belong to the request that is being executed. */
  BackgroundResults getCurrentResults() {
    PendingRequest pending = requireNonNull(executing);
    if (pending.backgroundResults == null) {
      pending.backgroundResults = new BackgroundResults();
    }
    return pending.backgroundResults;
  }

  void addRequest(
      NodeIdentity sender, MasterCalls.Submit submit, Callback<MasterCalls.Outcome> reply) {
    Key key = new Key(sender, submit.requestId());
    MasterCalls.Outcome outcome = outcomes.get(key);
    if (outcome != null) {
      reply.onSuccess(outcome);
      return;
    }
    PendingRequest pending =
        executed.getOrDefault(key, deferred.getOrDefault(key, queued.get(key)));
    if (pending == null) {
      if (submit.requestId() <= discardedRequestIds.getOrDefault(sender, -1L)) {
        throw MasterCalls.createUnknownOutcomeFailure();
      } else if (getQueuedCount() >= CAPACITY || queuedBytes >= CAPACITY_BYTES) {
        throw MasterCalls.createRetryFailure(
            "the master's queue holds "
                + getQueuedCount()
                + " requests of "
                + queuedBytes
                + " bytes");
      }
      pending = new PendingRequest(submit);
      queued.put(key, pending);
      queuedBytes += submit.request().getEncodedSize();
    }
    pending.replies.add(reply);
  }

  /**
   * Executes queued requests in order while {@code hasCapacity}, and returns whether there was one.
   */
  boolean executeBatch(RequestExecutor executor, BooleanSupplier hasCapacity) {
    Map<Key, PendingRequest> postponed = new LinkedHashMap<>();
    while (!queued.isEmpty() && hasCapacity.getAsBoolean()) {
      Map.Entry<Key, PendingRequest> entry = queued.pollFirstEntry();
      PendingRequest pending = entry.getValue();
      executing = pending;
      try {
        if (pending.refusal == null) {
          pending.refusal = executor.executeRequest(entry.getKey().sender(), pending.submit);
        }
        executed.put(entry.getKey(), pending);
        queuedBytes -= pending.submit.request().getEncodedSize();
      } catch (DeferredRequestException deferral) {
        pending.preparation = deferral.getPreparation();
        if (pending.preparation == null) {
          postponed.put(entry.getKey(), pending);
          continue;
        }
        deferred.put(entry.getKey(), pending);
        if (deferred.size() == 1) {
          startPreparation(pending);
        }
      }
    }
    executing = null;
    queued.putAll(postponed);
    return !executed.isEmpty();
  }

  /** Preparations run one at a time, which bounds their heap and their threads. */
  private void startPreparation(PendingRequest pending) {
    Supplier<?> preparation = requireNonNull(pending.preparation);
    preparationExecutor.<Object>submitTask(
        preparation::get,
        Callback.createCallback(
            result -> {
              pending.preparedResults.add(result);
              requeueFirstDeferred();
            },
            failure -> {
              pending.refusal = failure.getFailure();
              requeueFirstDeferred();
            }));
  }

  private void requeueFirstDeferred() {
    Map.Entry<Key, PendingRequest> entry = deferred.pollFirstEntry();
    if (entry == null) {
      return; // The term has ended.
    }
    queued.put(entry.getKey(), entry.getValue());
    if (!deferred.isEmpty()) {
      startPreparation(deferred.firstEntry().getValue());
    }
    requeueListener.run();
  }

  /**
   * Gives the executed requests the outcome {@code failure}, because their changes are discarded.
   */
  void refuseBatch(Failure failure) {
    executed.values().forEach(pending -> pending.refusal = failure);
  }

  /** Answers the executed requests, whose outcome is in the committed {@code version}. */
  void completeBatch(long version) {
    executed.forEach(
        (key, pending) -> {
          MasterCalls.Outcome outcome = new MasterCalls.Outcome(version, pending.refusal);
          outcomes.put(key, outcome);
          if (outcomes.size() > maxOutcomeCount) {
            Key discarded = outcomes.pollFirstEntry().getKey();
            discardedRequestIds.merge(discarded.sender(), discarded.requestId(), Math::max);
          }
          pending.replies.forEach(reply -> reply.onSuccess(outcome));
        });
    executed.clear();
  }

  void failRequests(WulanException failure) {
    for (Map<Key, PendingRequest> requests : List.of(executed, queued, deferred)) {
      requests
          .values()
          .forEach(pending -> pending.replies.forEach(reply -> reply.onFailure(failure)));
      requests.clear();
    }
  }
}
