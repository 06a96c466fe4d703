package wulan.consensus;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.NodeAddress;

/**
 * Stores one witness mark, retrying until it is durable. The mark goes to every witness, and also
 * to the other voters once a witness has failed or is slow. Control loop only.
 */
final class MarkWriter {
  private static final long RETRY_NANOS = Nanos.ofMillis(100);
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(3);

  private final Lane lane;
  private final MarkTargets targets;
  private final MarkStore.StoreMark request;
  private final Runnable onStored;
  private final Set<Member> remainingVoters;
  private final Set<Member> confirmedWitnesses = new HashSet<>();

  /** The calls that are pending or have succeeded. */
  private final Map<NodeAddress, Cancellable> calls = new LinkedHashMap<>();

  private Cancellable retryTimer = () -> {};
  private boolean retried;

  private MarkWriter(Lane lane, MarkTargets targets, long sequence, Runnable onStored) {
    this.lane = lane;
    this.targets = targets;
    this.onStored = onStored;
    request = new MarkStore.StoreMark(sequence);
    remainingVoters = new LinkedHashSet<>(targets.otherVoters());
  }

  /** Calls {@code onStored} once a write quorum, or every other voter, has {@code sequence}. */
  static void storeMark(Lane lane, MarkTargets targets, long sequence, Runnable onStored) {
    if (targets.witnesses().isEmpty()) {
      onStored.run();
    } else {
      new MarkWriter(lane, targets, sequence, onStored).sendToWitnesses();
    }
  }

  private void sendToWitnesses() {
    targets.witnesses().forEach(witness -> sendMark(witness.address()));
    retryTimer = lane.scheduler().scheduleTask(RETRY_NANOS, this::retryWrite);
  }

  private void retryWrite() {
    retried = true;
    retryTimer.cancelTask();
    if (remainingVoters.isEmpty()) {
      // A sole voter does not depend on its witnesses.
      finishWrite();
      return;
    }
    remainingVoters.forEach(voter -> sendMark(voter.address()));
    sendToWitnesses();
  }

  private void sendMark(NodeAddress address) {
    if (calls.containsKey(address)) {
      return;
    }
    Callback<MarkStore.Mark> callback =
        Callback.createCallback(
            mark -> handleReply(new Member(mark.holder(), address)),
            _ -> {
              calls.remove(address);
              if (!retried) {
                retryWrite();
              }
            });
    calls.put(address, lane.rpc().callNode(address, request, TIMEOUT_NANOS, callback));
  }

  private void handleReply(Member holder) {
    // Another ID at a voter's address means that the voter's disk is gone, and is never read.
    boolean wasVoter = remainingVoters.removeIf(voter -> voter.address().equals(holder.address()));
    if (targets.witnesses().contains(holder)) {
      confirmedWitnesses.add(holder);
    }
    if (confirmedWitnesses.size() >= targets.writeQuorum()
        || (wasVoter && remainingVoters.isEmpty())) {
      finishWrite();
    }
  }

  private void finishWrite() {
    retryTimer.cancelTask();
    calls.values().forEach(Cancellable::cancelTask);
    onStored.run();
  }
}
