package wulan.consensus;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;

/**
 * Stores one witness mark, retrying until it is durable. The mark goes to every responsive witness,
 * and also to the remaining ones and the other voters once a witness has failed or is slow. Control
 * loop only.
 *
 * <p>A sole voter reads all witnesses after a restart, so one of them suffices once the first
 * attempt has ended. It continues without a mark only if each witness is unreachable or has a
 * stalled or failing disk.
 */
final class MarkWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkWriter.class);
  private static final int FIRST_WARNING_RETRY_COUNT = 30;
  private static final int RETRIES_PER_WARNING = 300;

  /** The retries after which a witness that answers reads, but stores nothing, is unreachable. */
  private static final int STALLED_RETRY_COUNT = 50;

  private static final int STILL_STALLED_RETRY_COUNT = 5;
  private static final long PROBE_TIMEOUT_NANOS = Nanos.ofSeconds(1);
  private static final long RETRY_NANOS = Nanos.ofMillis(100);

  private final Lane lane;
  private final MarkSender sender;
  private final RaftLog log;
  private final MarkTargets targets;
  private final MarkStore.StoreMark request;
  private final Consumer<MarkWriter> onStored;
  private final Set<Member> remainingVoters;
  private final Set<Member> confirmedWitnesses = new HashSet<>();

  /** The calls that are pending or have succeeded. */
  private final Map<NodeAddress, Cancellable> calls = new LinkedHashMap<>();

  private Cancellable retryTimer = () -> {};
  private int retryCount;

  private final long probeTimeoutNanos;
  private final int stalledRetryCount;
  private final Map<Member, Cancellable> probes = new LinkedHashMap<>();
  private final Set<Member> unreachableWitnesses = new HashSet<>();

  /** The holders that take this voter for a copy. They hold up the write without a timeout. */
  private final Set<NodeAddress> refusingAddresses = new HashSet<>();

  private MarkWriter(
      Lane lane,
      MarkSender sender,
      RaftLog log,
      MarkTargets targets,
      long sequence,
      boolean witnessesOffline,
      boolean previousSkipped,
      Consumer<MarkWriter> onStored) {
    probeTimeoutNanos = witnessesOffline ? RETRY_NANOS : PROBE_TIMEOUT_NANOS;
    stalledRetryCount = previousSkipped ? STILL_STALLED_RETRY_COUNT : STALLED_RETRY_COUNT;
    this.lane = lane;
    this.sender = sender;
    this.log = log;
    this.targets = targets;
    this.onStored = onStored;
    request = new MarkStore.StoreMark(sequence);
    remainingVoters = new LinkedHashSet<>(targets.otherVoters());
  }

  /**
   * Calls {@code onStored} once a write quorum, or every other voter, has {@code sequence}. {@code
   * witnessesOffline} shortens the timeout after which a witness counts as unreachable, and {@code
   * previousSkipped} that after which it counts as stalled.
   */
  static MarkWriter storeMark(
      Lane lane,
      MarkSender sender,
      RaftLog log,
      MarkTargets targets,
      long sequence,
      boolean witnessesOffline,
      boolean previousSkipped,
      Consumer<MarkWriter> onStored) {
    MarkWriter writer =
        new MarkWriter(
            lane, sender, log, targets, sequence, witnessesOffline, previousSkipped, onStored);
    if (targets.witnesses().isEmpty()) {
      onStored.accept(writer);
    } else {
      writer.sendToWitnesses();
    }
    return writer;
  }

  /** Returns whether the write has ended without a mark, because no witness was reachable. */
  boolean isSkipped() {
    return confirmedWitnesses.isEmpty() && !unreachableWitnesses.isEmpty();
  }

  private void sendToWitnesses() {
    targets.witnesses().stream()
        .map(Member::address)
        .filter(address -> retryCount > 0 || !sender.isBacklogged(address))
        .forEach(this::sendMark);
    retryTimer = lane.scheduler().scheduleTask(RETRY_NANOS, this::retryWrite);
  }

  private void retryWrite() {
    retryCount++;
    retryTimer.cancelTask();
    if (remainingVoters.isEmpty()) {
      if (!confirmedWitnesses.isEmpty()) {
        finishWrite();
        return;
      }
      targets.witnesses().forEach(this::probeWitness);
    }
    if (retryCount % RETRIES_PER_WARNING == FIRST_WARNING_RETRY_COUNT) {
      LOGGER.warn("cannot vote or commit: {}", findWaitReason());
    }
    List.copyOf(remainingVoters).forEach(this::updateAddress);
    remainingVoters.forEach(voter -> sendMark(voter.address()));
    sendToWitnesses();
  }

  /** A voter that has moved keeps its marks, and never answers at its previous address. */
  private void updateAddress(Member voter) {
    Configuration configuration = log.getConfiguration();
    Member current = configuration == null ? null : configuration.findVoter(voter.id());
    if (current != null && !current.equals(voter)) {
      remainingVoters.remove(voter);
      remainingVoters.add(current);
      Cancellable earlierCall = calls.remove(current.address());
      if (earlierCall != null) {
        earlierCall.cancelTask();
      }
    }
  }

  /** Returns the holders that an overdue mark waits for, or null if it is not overdue. */
  @Nullable String findWaitReason() {
    if (retryCount < FIRST_WARNING_RETRY_COUNT) {
      return null;
    }
    return String.format(
        "waiting for %d of the witnesses %s%s to store a mark, without which an old disk of this"
            + " master could not be detected",
        remainingVoters.isEmpty() ? 1 : targets.writeQuorum() - confirmedWitnesses.size(),
        targets.witnesses().stream()
            .filter(witness -> !confirmedWitnesses.contains(witness))
            .map(Member::address)
            .toList(),
        remainingVoters.isEmpty()
            ? ""
            : ", or for the voters "
                + remainingVoters.stream().map(Member::address).toList()
                + ",");
  }

  /** A read needs no fsync, so it distinguishes an unreachable witness from a slow disk. */
  private void probeWitness(Member witness) {
    if (!probes.containsKey(witness)) {
      Callback<MarkStore.Mark> callback =
          Callback.createCallback(
              mark -> recordProbe(witness, mark.holder().equals(witness.id())),
              failure -> recordProbe(witness, failure.hasType(MarkStore.MARKS_LOST)));
      probes.put(
          witness,
          lane.rpc()
              .callNode(witness.address(), new MarkStore.ReadMark(), probeTimeoutNanos, callback));
    }
  }

  private void recordProbe(Member witness, boolean reachable) {
    probes.remove(witness);
    if (reachable
        && (retryCount < stalledRetryCount || refusingAddresses.contains(witness.address()))) {
      unreachableWitnesses.remove(witness);
    } else {
      unreachableWitnesses.add(witness);
    }
    if (unreachableWitnesses.containsAll(targets.witnesses())) {
      finishWrite();
    }
  }

  private void sendMark(NodeAddress address) {
    if (calls.containsKey(address)) {
      return;
    }
    Callback<MarkStore.Mark> callback =
        Callback.createCallback(
            mark -> handleReply(new Member(mark.holder(), address)),
            failure -> {
              if (MarkStore.isCopyRefusal(failure)) {
                refusingAddresses.add(address);
              }
              calls.remove(address);
              if (retryCount == 0) {
                retryWrite();
              }
            });
    calls.put(address, sender.sendMark(address, request, callback));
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
    retryCount = 0;
    retryTimer.cancelTask();
    calls.values().forEach(Cancellable::cancelTask);
    probes.values().forEach(Cancellable::cancelTask);
    onStored.accept(this);
  }
}
