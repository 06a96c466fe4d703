package wulan.consensus;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.NodeAddress;

/** Stores one witness mark at a time, retrying until it is durable. Control loop only. */
final class MarkWriter {
  private static final long RETRY_NANOS = Nanos.ofMillis(100);
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(3);
  private static final int WITNESSES_PER_RETRY = 4;

  private final Lane lane;
  private int preferredWitnessIndex;

  MarkWriter(Lane lane) {
    this.lane = lane;
    // Different voters start at different witnesses.
    lane.scheduler()
        .executeTask(() -> preferredWitnessIndex = lane.scheduler().getRandom().nextInt(1 << 16));
  }

  /** Calls {@code onStored} once one witness, or every other voter, has {@code sequence}. */
  void storeMark(MarkTargets targets, long sequence, Runnable onStored) {
    if (targets.witnesses().isEmpty()) {
      onStored.run();
    } else {
      new Attempt(targets, new MarkStore.StoreMark(sequence), onStored).startAttempt();
    }
  }

  private final class Attempt {
    private final MarkTargets targets;
    private final MarkStore.StoreMark request;
    private final Runnable onStored;
    private final Set<Member> remainingVoters;
    private final Map<NodeAddress, Cancellable> pendingCalls = new LinkedHashMap<>();
    private Cancellable retryTimer = () -> {};
    private int nextWitnessIndex = preferredWitnessIndex;
    private boolean retried;

    Attempt(MarkTargets targets, MarkStore.StoreMark request, Runnable onStored) {
      this.targets = targets;
      this.request = request;
      this.onStored = onStored;
      remainingVoters = new LinkedHashSet<>(targets.otherVoters());
    }

    void startAttempt() {
      sendToNextWitness();
      retryTimer = lane.scheduler().scheduleTask(RETRY_NANOS, this::retryAttempt);
    }

    private void retryAttempt() {
      retried = true;
      retryTimer.cancelTask();
      if (remainingVoters.isEmpty()) {
        // A sole voter does not depend on its witnesses.
        preferredWitnessIndex++;
        finishAttempt();
        return;
      }
      for (int i = 0; i < WITNESSES_PER_RETRY; i++) {
        sendToNextWitness();
      }
      remainingVoters.forEach(voter -> sendMark(voter.address(), -1));
      retryTimer = lane.scheduler().scheduleTask(RETRY_NANOS, this::retryAttempt);
    }

    private void sendToNextWitness() {
      int index = nextWitnessIndex++ % targets.witnesses().size();
      sendMark(targets.witnesses().get(index).address(), index);
    }

    private void sendMark(NodeAddress address, int witnessIndex) {
      if (pendingCalls.containsKey(address)) {
        return;
      }
      Callback<MarkStore.Mark> callback =
          Callback.createCallback(
              mark -> handleReply(new Member(mark.holder(), address), witnessIndex),
              _ -> {
                pendingCalls.remove(address);
                if (!retried) {
                  retryAttempt();
                }
              });
      pendingCalls.put(address, lane.rpc().callNode(address, request, TIMEOUT_NANOS, callback));
    }

    private void handleReply(Member holder, int witnessIndex) {
      // Another ID at a voter's address means that the voter's disk is gone, and is never read.
      boolean wasVoter =
          remainingVoters.removeIf(voter -> voter.address().equals(holder.address()));
      boolean isWitness = targets.witnesses().contains(holder);
      if (isWitness && witnessIndex >= 0) {
        preferredWitnessIndex = witnessIndex;
      }
      if (isWitness || (wasVoter && remainingVoters.isEmpty())) {
        finishAttempt();
      }
    }

    private void finishAttempt() {
      retryTimer.cancelTask();
      pendingCalls.values().forEach(Cancellable::cancelTask);
      onStored.run();
    }
  }
}
