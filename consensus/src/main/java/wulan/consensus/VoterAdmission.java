package wulan.consensus;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;

/**
 * Decides when a master-eligible process may take part in Raft, and bootstraps the group.
 *
 * <p>A first boot has made no promise, so it is admitted at once. A restarted process cannot tell
 * an old disk from a current one. It writes nothing and ignores Raft until either
 *
 * <ul>
 *   <li>another voter and a read quorum of its witnesses hold no mark past its disk, which is then
 *       current; or
 *   <li>all other voters have answered. It then restores the marks that it holds for them, copies
 *       their newest log, adopts their highest term, and abstains in that term.
 * </ul>
 *
 * <p>A sole voter has no other voter to ask, and waits for all of its witnesses. At a new address
 * it also needs a {@link MoveConsent}, because a copy of its disk would take over those witnesses.
 *
 * <p>A process on a copy of another voter's data directory is not admitted, and its replies do not
 * count as that voter's.
 *
 * <p>A wiped voter or witness never answers. It is skipped if all the surviving ones have answered
 * and none has a mark past this disk. That is wrong only if this disk is old as well, and then both
 * copies of the affected entries are lost whatever this node does.
 */
final class VoterAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterAdmission.class);
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(100);
  private static final long POLL_TIMEOUT_NANOS = Nanos.ofSeconds(2);
  private static final long COPY_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /**
   * A log of format version 1 or 2 can name forgotten witnesses, which never answer. Its sole voter
   * starts after this timeout, and goes on polling.
   */
  private static final long SOLE_VOTER_WAIT_NANOS = Nanos.ofSeconds(5);

  /**
   * A read quorum suffices after this long. Until then every witness is awaited, because the one
   * that a read quorum shares with a write quorum could have an old disk itself.
   */
  private static final long ALL_WITNESSES_WAIT_NANOS = Nanos.ofSeconds(2);

  private static final int FAST_POLL_COUNT = 100;
  private static final int SLOW_POLL_FACTOR = 10;

  @TypeId(413)
  record StatusRequest() implements Request<Status> {}

  @TypeId(412)
  record Status(
      Member member,
      long sequence,
      long term,
      LogPosition lastPosition,
      @Nullable Configuration configuration,
      SortedSet<NodeAddress> masters)
      implements Message {}

  private final NodeRuntime runtime;
  private final Lane lane;
  private final RaftStorage storage;
  private final Member localMember;
  private final SortedSet<NodeAddress> masters;
  private final VoterIdentities identities;
  private final long startSequence;
  private final List<MarkTargets> startTargets;
  private final Map<NodeAddress, Status> statuses = new TreeMap<>();
  private final Map<Member, Long> marks = new LinkedHashMap<>();
  private final Set<List<Object>> pendingCalls = new HashSet<>();
  private final Set<NodeAddress> holdersWithLostMarks = new HashSet<>();
  private @Nullable LogCopy logCopy;

  /** The voter with this node's ID that has answered this process from another address. */
  private @Nullable Member runningOriginal;

  /** This sole voter at its previous address, unless an operator has confirmed the move. */
  private final @Nullable Member unconfirmedOriginal;

  private boolean marksRestored;
  private boolean admitted;
  private long startNanos;
  private int pollCount;
  private String waitReason = "starting";

  VoterAdmission(
      NodeRuntime runtime,
      RaftStorage storage,
      SortedSet<NodeAddress> masters,
      VoterIdentities identities)
      throws IOException {
    this.identities = identities;
    this.runtime = runtime;
    this.storage = storage;
    this.masters = masters;
    lane = runtime.getLane(Lane.Kind.CONTROL);
    localMember = new Member(runtime.getIdentity().id(), runtime.getIdentity().address());
    startSequence = storage.getSequence();
    startTargets = storage.listMarkTargets();
    unconfirmedOriginal = findUnconfirmedOriginal();
    admitted = runtime.getBootCount() == 1 && startSequence == 0;
    lane.rpc()
        .registerHandler(StatusRequest.class, (_, _, reply) -> reply.onSuccess(createStatus()));
    lane.rpc()
        .registerHandler(
            LogCopy.Fetch.class,
            (_, fetch, reply) ->
                reply.onSuccess(LogCopy.createCopy(storage, fetch.lastPosition())));
    lane.scheduler()
        .executeTask(
            () -> {
              startNanos = lane.scheduler().getNanos();
              pollNodes();
            });
  }

  /** A voter whose log names no other node is a cluster of its own, so a copy replaces nothing. */
  private @Nullable Member findUnconfirmedOriginal() throws IOException {
    Configuration configuration = storage.getLog().getConfiguration();
    Member voter = configuration == null ? null : configuration.findVoter(localMember.id());
    boolean hasOtherWitness =
        startTargets.stream()
            .flatMap(targets -> targets.witnesses().stream())
            .anyMatch(witness -> !witness.id().equals(localMember.id()));
    return configuration != null
            && configuration.voters().size() == 1
            && !localMember.equals(voter)
            && hasOtherWitness
            && !MoveConsent.isConfirmed(runtime.getDisk(), startSequence)
        ? voter
        : null;
  }

  boolean isAdmitted() {
    return admitted;
  }

  /** Returns what this node waits for, or null if it is admitted and has a configuration. */
  @Nullable String getWaitReason() {
    return admitted && storage.getLog().getConfiguration() != null ? null : waitReason;
  }

  /** Reads the mark of {@code process} if it is a sole voter's witness, at whichever address. */
  void locateWitness(Member process) {
    if (!admitted
        && wasSoleVoter()
        && listUnreadHolders(startTargets).stream()
            .anyMatch(holder -> holder.id().equals(process.id()))) {
      readMark(process);
    }
  }

  private Status createStatus() {
    RaftLog log = storage.getLog();
    return new Status(
        localMember,
        storage.getSyncedSequence(),
        storage.getTerm(),
        log.getLastPosition(),
        log.getConfiguration(),
        masters);
  }

  private void pollNodes() {
    evaluateReplies();
    boolean waiting = getWaitReason() != null;
    if (waiting) {
      Set<NodeAddress> addresses = new TreeSet<>(masters);
      Configuration configuration = findNewestConfiguration();
      if (configuration != null) {
        configuration.voters().forEach(voter -> addresses.add(voter.address()));
      }
      addresses.remove(localMember.address());
      addresses.forEach(
          address ->
              pollPeer(
                  address,
                  new StatusRequest(),
                  POLL_TIMEOUT_NANOS,
                  status -> recordStatus(address, status)));
    }
    boolean restarted = runtime.getBootCount() > 1;
    if (restarted) {
      // A lost disk can have left marks on holders that only the repaired log names.
      listUnreadHolders(adoptsMarks() ? storage.listMarkTargets() : startTargets)
          .forEach(this::readMark);
    }
    if (waiting && ++pollCount % FAST_POLL_COUNT == FAST_POLL_COUNT / 2) {
      LOGGER.info("cannot vote yet: {}", waitReason);
    }
    if (waiting || restarted) {
      boolean fast = waiting && pollCount < FAST_POLL_COUNT;
      lane.scheduler()
          .scheduleTask(POLL_INTERVAL_NANOS * (fast ? 1 : SLOW_POLL_FACTOR), this::pollNodes);
    }
  }

  private void recordStatus(NodeAddress address, Status status) {
    statuses.put(address, status);
    identities.recordProcess(status.member());
    Configuration configuration = status.configuration();
    if (status.member().id().equals(localMember.id())
        && !status.member().equals(localMember)
        && configuration != null
        && configuration.voters().contains(status.member())
        && !admitted) {
      runningOriginal = status.member();
    }
  }

  /** Later records must be numbered past every mark, or this disk would look old for ever. */
  private void readMark(Member holder) {
    pollPeer(
        holder.address(),
        new MarkStore.ReadMark(),
        POLL_TIMEOUT_NANOS,
        mark -> {
          marks.putIfAbsent(new Member(mark.holder(), holder.address()), mark.sequence());
          if (adoptsMarks() && mark.sequence() >= storage.getSequence()) {
            storage.advanceSequence(mark.sequence());
          }
        });
  }

  private <R extends Message> void pollPeer(
      NodeAddress address, Request<R> request, long timeoutNanos, Consumer<R> onReply) {
    List<Object> callKey = List.of(address, request);
    if (pendingCalls.add(callKey)) {
      lane.rpc()
          .callNode(
              address,
              request,
              timeoutNanos,
              Callback.createCallback(
                  reply -> {
                    pendingCalls.remove(callKey);
                    onReply.accept(reply);
                    evaluateReplies();
                  },
                  failure -> {
                    pendingCalls.remove(callKey);
                    if (failure.hasType(MarkStore.MARKS_LOST)) {
                      holdersWithLostMarks.add(address);
                    }
                  }));
    }
  }

  private List<Member> listUnreadHolders(List<MarkTargets> targetSets) {
    return targetSets.stream()
        .flatMap(
            targets -> Stream.concat(targets.witnesses().stream(), targets.otherVoters().stream()))
        .filter(holder -> !marks.containsKey(holder))
        .toList();
  }

  private boolean wasSoleVoter() {
    return startSequence != 0
        && startTargets.stream().allMatch(targets -> targets.otherVoters().isEmpty());
  }

  /**
   * Returns whether a higher mark only advances this voter's sequence. For a sole voter it shows an
   * old disk instead, unless the log named no witness at the start, as after an unsafe recovery.
   */
  private boolean adoptsMarks() {
    return admitted
        && (!wasSoleVoter()
            || startTargets.stream().allMatch(targets -> targets.witnesses().isEmpty()));
  }

  private long getHighestMark() {
    return marks.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  private void evaluateReplies() {
    if (masters.size() == 1
        && !(wasSoleVoter() && adoptsMarks())
        && (wasSoleVoter() || startSequence == 0)
        && (storage.isDamaged() || getHighestMark() > startSequence)) {
      runtime.haltNode(
          "the Raft log of the only master is "
              + (storage.isDamaged() ? "corrupt" : "older than a witness mark")
              + "; restore its current data directory");
      return;
    }
    if (getWaitReason() == null) {
      return;
    }
    Configuration configuration = findNewestConfiguration();
    if (configuration == null) {
      configuration = tryBootstrap();
    }
    if (configuration == null || !(admitted || tryAdmit(configuration))) {
      return;
    }
    if (!admitted) {
      admitted = true;
      storage.advanceSequence(getHighestMark());
    }
    waitReason = "waiting for the elected master to add this node as a voter";
    if (storage.getLog().getConfiguration() == null
        && configuration.containsNode(localMember.id())) {
      storage.installSnapshot(new Snapshot(LogPosition.START, configuration, new byte[0]));
    }
  }

  /** Returns the replies from this node's group, or all replies while its log is empty. */
  private List<Status> listGroupStatuses() {
    Configuration own =
        storage.getLog().getLastIndex() == 0 ? null : storage.getLog().getConfiguration();
    return Stream.concat(Stream.of(createStatus()), statuses.values().stream())
        .filter(
            status ->
                own == null
                    || status.configuration() == null
                    || status.configuration().groupId() == own.groupId())
        .toList();
  }

  private @Nullable Configuration findNewestConfiguration() {
    return listGroupStatuses().stream()
        .filter(status -> status.configuration() != null)
        .max(Comparator.comparing(Status::lastPosition))
        .map(Status::configuration)
        .orElse(null);
  }

  private @Nullable Configuration tryBootstrap() {
    List<Member> voters =
        listGroupStatuses().stream()
            .filter(status -> status.masters().equals(masters))
            .map(Status::member)
            .toList();
    Set<NodeAddress> missingAddresses = new TreeSet<>(masters);
    voters.forEach(voter -> missingAddresses.remove(voter.address()));
    waitReason =
        "bootstrap waits for " + missingAddresses + " to start with the masters " + masters;
    if (voters.stream().map(Member::id).distinct().count() < voters.size()) {
      waitReason =
          "two of the masters "
              + voters
              + " have one node ID; restart the one on a copied data directory with an empty --data-dir";
      return null;
    }
    return missingAddresses.isEmpty() ? Configuration.createInitial(voters) : null;
  }

  private boolean tryAdmit(Configuration configuration) {
    Member original =
        runningOriginal != null
            ? runningOriginal
            : identities.findOriginal(configuration, localMember);
    if (original != null) {
      waitReason =
          "this data directory has the node ID of the voter at "
              + original.address()
              + "; if it is a copy, restart with an empty --data-dir, and if that voter has moved here, stop it there and restart this node without that address in --masters";
      return false;
    } else if (unconfirmedOriginal != null) {
      waitReason =
          "this data directory is that of the only master at "
              + unconfirmedOriginal.address()
              + "; if that master has moved here and will not start there again, stop this process and run `wulan admin confirm-stopped --data-dir DIR`";
      return false;
    }
    if (isDiskCurrent()) {
      LOGGER.info("the witness marks show that the Raft log is current");
      return true;
    }
    List<Status> replies =
        listGroupStatuses().stream()
            .filter(status -> identities.findOriginal(configuration, status.member()) == null)
            .toList();
    // Another voter at this address is this node's predecessor, whose promises bind only its own
    // ID.
    List<Member> otherVoters =
        configuration.listOtherVoters(localMember.id()).stream()
            .filter(voter -> !voter.address().equals(localMember.address()))
            .toList();
    List<Member> missingVoters =
        otherVoters.stream()
            .filter(
                voter ->
                    replies.stream().noneMatch(status -> status.member().id().equals(voter.id())))
            .toList();
    if (otherVoters.isEmpty() && configuration.containsNode(localMember.id())) {
      return tryAdmitSoleVoter();
    } else if (!missingVoters.isEmpty() && !canSkipWipedVoters(missingVoters, configuration)) {
      waitReason =
          "restarted; waiting for the voters "
              + listAddresses(missingVoters)
              + (canMarksAdmit()
                  ? ", or for the witness marks of one voter and "
                      + startTargets.getLast().getReadQuorum()
                      + " of "
                      + startTargets.getLast().witnesses().size()
                      + " witnesses, of which "
                      + listAddresses(listUnreadHolders(startTargets))
                      + " have not answered"
                  : "");
      return false;
    }
    if (!marksRestored) {
      waitReason = "restarted; storing the marks of the other voters";
      restoreMarks(replies);
      return false;
    }
    long highestTerm = replies.stream().mapToLong(Status::term).max().orElseThrow();
    Status newest = Collections.max(replies, Comparator.comparing(Status::lastPosition));
    if (newest.lastPosition().compareTo(storage.getLog().getLastPosition()) > 0) {
      // A copy was the newest log when it was requested, which was after all voters had answered.
      if (logCopy == null) {
        waitReason = "restarted; copying the log of " + newest.member().address();
        fetchLog(newest);
        return false;
      }
      highestTerm = Math.max(highestTerm, logCopy.term());
      logCopy.installInto(storage);
      logCopy = null;
    }
    LOGGER.info(
        "polled all voters: adopting term {} and {}",
        highestTerm,
        storage.getLog().getLastPosition());
    storage.setTermAndVote(highestTerm, localMember.id());
    return true;
  }

  private boolean tryAdmitSoleVoter() {
    if (getHighestMark() > startSequence) {
      waitReason = "the Raft log is older than a witness mark; waiting for the masters " + masters;
      return false;
    }
    List<Member> missingWitnesses =
        listUnreadHolders(startTargets).stream().filter(this::mayHoldUnreadMark).toList();
    waitReason =
        "restarted as the only master; waiting for the witnesses "
            + listAddresses(missingWitnesses)
            + " to show that this disk is current. If one is lost, start a node with an empty"
            + " --data-dir at its address, or run `wulan admin force-master`";
    return missingWitnesses.isEmpty()
        || (!runtime.getFormat().isFinalized()
            && lane.scheduler().getNanos() - startNanos > SOLE_VOTER_WAIT_NANOS);
  }

  /**
   * Returns false if {@code holder} is no witness, has answered from another address, or has lost
   * its marks with a corrupt or replaced disk.
   */
  private boolean mayHoldUnreadMark(Member holder) {
    List<Member> witnesses =
        startTargets.stream().flatMap(targets -> targets.witnesses().stream()).toList();
    // Such a witness can have exchanged addresses with the holder.
    Set<NodeId> idsAtOtherAddresses =
        witnesses.stream()
            .filter(witness -> !witness.address().equals(holder.address()))
            .map(Member::id)
            .collect(Collectors.toSet());
    return witnesses.stream().anyMatch(witness -> witness.id().equals(holder.id()))
        && !holdersWithLostMarks.contains(holder.address())
        && marks.keySet().stream()
            .noneMatch(
                responder ->
                    responder.id().equals(holder.id())
                        || (responder.address().equals(holder.address())
                            && !idsAtOtherAddresses.contains(responder.id())));
  }

  /**
   * Returns whether {@code missingVoters} can never answer, because their disks have been replaced,
   * while every surviving holder's mark shows this disk to be current.
   */
  private boolean canSkipWipedVoters(List<Member> missingVoters, Configuration configuration) {
    Set<NodeAddress> answeredAddresses =
        marks.keySet().stream().map(Member::address).collect(Collectors.toSet());
    return 2 * missingVoters.size() < configuration.voters().size()
        && missingVoters.stream().allMatch(voter -> statuses.containsKey(voter.address()))
        && listUnreadHolders(startTargets).stream()
            .allMatch(
                holder ->
                    answeredAddresses.contains(holder.address())
                        || holdersWithLostMarks.contains(holder.address()))
        && !storage.isDamaged()
        && getHighestMark() <= startSequence;
  }

  /** An old disk has also lost the marks that it held, on which another voter can rely later. */
  private void restoreMarks(List<Status> replies) {
    SortedMap<NodeId, Long> sequences = new TreeMap<>();
    replies.forEach(status -> sequences.put(status.member().id(), status.sequence()));
    sequences.remove(localMember.id());
    pollPeer(
        localMember.address(),
        new MarkStore.RestoreMarks(sequences),
        POLL_TIMEOUT_NANOS,
        _ -> marksRestored = true);
  }

  private void fetchLog(Status source) {
    NodeAddress address = source.member().address();
    pollPeer(
        address,
        new LogCopy.Fetch(storage.getLog().getLastPosition()),
        COPY_TIMEOUT_NANOS,
        copy -> {
          if (copy.lastPosition().compareTo(source.lastPosition()) < 0) {
            // The source has lost or replaced entries since it answered, so all voters are asked
            // again.
            statuses.clear();
          } else if (!admitted) {
            logCopy = copy;
          }
        });
  }

  private boolean canMarksAdmit() {
    return !storage.isDamaged()
        && getHighestMark() <= startSequence
        && startTargets.stream().noneMatch(targets -> targets.witnesses().isEmpty());
  }

  private boolean isDiskCurrent() {
    return canMarksAdmit()
        && startTargets.stream().allMatch(targets -> targets.isReadComplete(marks.keySet()))
        && (lane.scheduler().getNanos() - startNanos > ALL_WITNESSES_WAIT_NANOS
            || startTargets.stream()
                .allMatch(targets -> marks.keySet().containsAll(targets.witnesses())));
  }

  private static List<NodeAddress> listAddresses(List<Member> members) {
    return members.stream().map(Member::address).distinct().limit(10).toList();
  }
}
