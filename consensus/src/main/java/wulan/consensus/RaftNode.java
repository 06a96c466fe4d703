package wulan.consensus;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;

/**
 * One member of a Raft group over opaque entries: elections with pre-vote, check-quorum and
 * leadership transfer. Control loop only. Every node of the cluster must run a {@link MarkStore}.
 *
 * <p>Timeouts count timer ticks rather than time, which discounts pauses of this process.
 */
public final class RaftNode {
  /** The subdirectory of the data directory that holds the log. */
  public static final String DIRECTORY_NAME = "raft";

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftNode.class);
  private static final long TICK_NANOS = Nanos.ofMillis(50);

  /** Heartbeats protect the leases, so late ticks must not make them rarer. */
  private static final long HEARTBEAT_INTERVAL_NANOS = 2 * TICK_NANOS;

  /** A follower that has heard its leader this recently refuses pre-votes. */
  private static final int LEADER_ALIVE_TICKS = 24;

  private static final int ELECTION_TIMEOUT_TICKS = 30;

  /** Voters time out this far apart, in the order of the configuration, to avoid split votes. */
  private static final int RANK_SPACING_TICKS = 3;

  private static final int RETRY_TICKS = 4;
  private static final int CHECK_QUORUM_TICKS = 40;
  private static final long STALLED_WRITE_NANOS = Nanos.ofSeconds(5);

  private static final int STALLED_COMMIT_TICKS = 80;

  private static final long HANDOVER_TIMEOUT_NANOS = Nanos.ofSeconds(2);

  /**
   * A pre-vote is repeated in one round for this long, which bounds the round trip of its replies.
   */
  private static final int PRE_VOTE_ROUND_TICKS = 40;

  /** One round of pre-votes or votes. */
  private record Campaign(long round, long startTick, boolean preVote, Set<Member> votes) {}

  /** The voter that takes over the leadership once it has the whole log. */
  private record Offer(NodeAddress successor, long nanos) {}

  private final Lane lane;
  private final Member localMember;
  private final SortedSet<NodeAddress> masters;
  private final RaftListener listener;
  private final RaftStorage storage;
  private final RaftLog log;
  private final VoterIdentities identities;
  private final VoterAdmission admission;

  private @Nullable RaftLeader leader;
  private @Nullable RaftFollower follower;
  private @Nullable Campaign campaign;
  private boolean leadershipAnnounced;
  private long commitIndex;
  private long tickCount;

  /** The latest tick in which the commit index advanced, or no entry waited for a commit. */
  private long commitTick;

  private boolean applicationStalled;
  private long leaderContactTick = -LEADER_ALIVE_TICKS;
  private long electionTick;
  private long nextYieldTick;
  private long confirmedStamp;
  private long nextRound;
  private int failedElectionCount;
  private String electionReason = "no master is known";
  private long heartbeatNanos;
  private @Nullable Offer offer;
  private long retirementNanos;
  private @Nullable Runnable handoverCallback;

  /**
   * Reads the log. The group bootstraps from all of {@code masters}, and the leader keeps one voter
   * at each of these addresses, which must include this node's.
   */
  public RaftNode(NodeRuntime runtime, List<NodeAddress> masters, RaftListener listener)
      throws IOException {
    localMember = new Member(runtime.getIdentity().id(), runtime.getIdentity().address());
    if (!masters.contains(localMember.address())) {
      throw new IllegalArgumentException(
          "masters must include the transport address "
              + localMember.address()
              + " of this master-eligible node, but was "
              + masters);
    }
    this.masters = new TreeSet<>(masters);
    this.listener = listener;
    lane = runtime.getLane(Lane.Kind.CONTROL);
    nextRound = runtime.getIdentity().bootId();
    storage = new RaftStorage(runtime, this::handleDurable);
    log = storage.getLog();
    identities = new VoterIdentities(this.masters, localMember);
    admission = new VoterAdmission(runtime, storage, this.masters, identities);
    lane.network().registerHandler(RaftMessage.class, this::handleMessage);
    lane.network().addDisconnectListener(this::handleDisconnect);
    lane.scheduler()
        .executeTask(
            () -> {
              commitTo(0);
              lane.scheduler().scheduleRepeating(TICK_NANOS, this::handleTick);
            });
  }

  /** Appends {@code data} at the next index, if this node still leads {@code term}. */
  public void proposeEntry(long term, byte[] data) {
    if (leader != null && storage.getTerm() == term && handoverCallback == null) {
      leader.appendEntry(data);
    }
  }

  /** Calls back once a quorum confirms, after this call, that this node leads {@code term}. */
  public void confirmLeadership(long term, Runnable callback) {
    if (leader != null && storage.getTerm() == term) {
      leader.confirmLeadership(callback);
    }
  }

  /** Returns a time at which no later term than {@code term} had committed, or 0. */
  public long getConfirmedNanos(long term) {
    return leader != null && storage.getTerm() == term
        ? Math.min(leader.getConfirmedStamp(), lane.scheduler().getNanos())
        : 0;
  }

  /** Returns whether the disk has no room for the log to keep growing. Thread-safe. */
  public boolean isLogShortOfSpace() {
    return storage.isShortOfSpace();
  }

  /** Replaces the committed entries up to {@code index} by the application's state there. */
  public void compactLog(long index, byte[] data) {
    if (index > log.getSnapshotIndex()) {
      storage.installSnapshot(log.createSnapshot(index, data));
    }
  }

  /**
   * Chooses the nodes that hold this voter's marks. Ignored if they come from an entry before the
   * current term, or if none is left: the last witnesses stay.
   */
  public void setWitnesses(long entryTerm, List<WitnessCandidate> candidates) {
    List<WitnessCandidate> otherNodes =
        candidates.stream()
            .filter(candidate -> !candidate.member().id().equals(localMember.id()))
            .toList();
    if (admission.isAdmitted() && entryTerm == storage.getTerm() && !otherNodes.isEmpty()) {
      storage.setWitnesses(WitnessSet.selectWitnesses(otherNodes), false);
    }
  }

  /**
   * Tells a sole voter that no candidate is online. It keeps only the witnesses in {@code
   * registeredIds}, because its restart waits for each one.
   */
  public void retainWitnesses(long entryTerm, Set<NodeId> registeredIds) {
    if (admission.isAdmitted() && entryTerm == storage.getTerm()) {
      List<Member> members =
          storage.listWitnesses().stream()
              .filter(witness -> registeredIds.contains(witness.id()))
              .toList();
      storage.setWitnesses(new WitnessSet(members, 1), true);
    }
  }

  /**
   * Returns false, and tries again to store a mark, if this sole voter has committed the entry at
   * {@code index} without one.
   */
  public boolean ensureMark(long index) {
    return storage.ensureMark(index);
  }

  /** Takes the address of a running process, which can be a witness that has moved. */
  public void locateWitness(NodeIdentity process) {
    admission.locateWitness(Member.createMember(process));
  }

  public boolean isSoleVoter() {
    Configuration configuration = log.getConfiguration();
    return configuration != null && configuration.listOtherVoters(localMember.id()).isEmpty();
  }

  /** Stops campaigning for good. Calls back once another voter leads, or after a timeout. */
  public void requestLeadershipTransfer(Runnable callback) {
    if (isSoleVoter()) {
      callback.run();
      return;
    }
    retirementNanos = lane.scheduler().getNanos();
    campaign = null;
    if (leader == null || handoverCallback != null) {
      callback.run();
      return;
    }
    handoverCallback = callback;
    leader.sendHeartbeats();
    lane.scheduler().scheduleTask(HANDOVER_TIMEOUT_NANOS, this::finishHandover);
  }

  /**
   * Hands the leadership to the voter at {@code successor}, if that catches up within 2 s. This
   * node otherwise keeps leading, and can be elected again in either case.
   */
  public void offerLeadership(NodeAddress successor) {
    offer = leader == null ? null : new Offer(successor, lane.scheduler().getNanos());
  }

  /** While the application processes no entry, this node neither leads nor campaigns. It votes. */
  public void setApplicationStalled(boolean stalled) {
    applicationStalled = stalled;
    if (stalled && (leader != null || campaign != null)) {
      stepDown("its state loop is stalled");
    }
  }

  /**
   * Returns whether this node leads, but has long been unable to commit, as when a disk of the only
   * quorum is stalled. No other leader could commit either.
   */
  public boolean isCommitStalled() {
    return leader != null && tickCount - commitTick > STALLED_COMMIT_TICKS;
  }

  /** Returns why this node takes no part in elections, or null if it is a voter. */
  public @Nullable String findVoterWaitReason() {
    String reason = admission.getWaitReason();
    if (reason == null) {
      reason = storage.findMarkWaitReason();
    }
    if (reason == null && storage.getPendingWriteNanos() > STALLED_WRITE_NANOS) {
      reason = "the write of its Raft log is stalled";
    }
    if (reason != null) {
      return reason;
    }
    Member voter = requireNonNull(log.getConfiguration()).findVoter(localMember.id());
    if (voter == null) {
      return "the elected master has not made it a voter";
    }
    return voter.equals(localMember) || leader != null || follower != null
        ? null
        : "the elected master still has its previous address "
            + voter.address()
            + "; restart the other masters with the new --masters";
  }

  /** Returns the voters of the latest configuration in the log, which can be uncommitted. */
  public List<Member> listVoters() {
    Configuration configuration = log.getConfiguration();
    return configuration == null ? List.of() : configuration.voters();
  }

  public RaftStatus getStatus() {
    List<NodeId> voters = listVoters().stream().map(Member::id).toList();
    NodeId leaderId =
        leader != null ? localMember.id() : follower == null ? null : follower.getLeader().id();
    String role =
        leader != null
            ? "leader"
            : follower != null ? "follower" : "waiting for a quorum to elect a master";
    return new RaftStatus(
        storage.getTerm(),
        leaderId,
        Objects.requireNonNullElse(admission.getWaitReason(), role),
        voters);
  }

  private void handleTick() {
    tickCount++;
    if (leader == null || commitIndex == log.getLastIndex()) {
      commitTick = tickCount;
    }
    if (leader != null) {
      tickLeader(leader);
    } else if (tickCount >= electionTick && canCampaign() && storage.isDurable()) {
      if (follower != null) {
        electionReason = "master " + follower.getLeader().address() + " is silent";
      }
      startCampaign(true);
    }
  }

  private void tickLeader(RaftLeader currentLeader) {
    if (currentLeader.getConfirmedStamp() > confirmedStamp) {
      confirmedStamp = currentLeader.getConfirmedStamp();
      leaderContactTick = tickCount;
    }
    if (tickCount - leaderContactTick > CHECK_QUORUM_TICKS) {
      stepDown("no quorum answers");
    } else if (storage.getPendingWriteNanos() > STALLED_WRITE_NANOS && masters.size() > 1) {
      stepDown("the Raft log write or its witness mark is stalled");
    } else if (lane.scheduler().getNanos() - heartbeatNanos >= HEARTBEAT_INTERVAL_NANOS) {
      heartbeatNanos = lane.scheduler().getNanos();
      currentLeader.sendHeartbeats();
      if (currentLeader.planVoterChange() != null) {
        listener.onProposalNeeded();
      }
    }
  }

  private boolean canCampaign() {
    Configuration configuration = log.getConfiguration();
    return admission.isAdmitted()
        && retirementNanos == 0
        && !applicationStalled
        && configuration != null
        && identities.isVoter(configuration, localMember);
  }

  private void scheduleElection(int delayTicks) {
    Configuration configuration = log.getConfiguration();
    long rank =
        configuration == null
            ? 0
            : configuration.voters().stream()
                .takeWhile(voter -> !voter.id().equals(localMember.id()))
                .filter(voter -> follower == null || !voter.id().equals(follower.getLeader().id()))
                .count();
    electionTick =
        tickCount
            + delayTicks
            + rank * RANK_SPACING_TICKS
            + lane.scheduler().getRandom().nextInt(follower != null ? 1 : 1 + delayTicks / 4);
  }

  private void startCampaign(boolean preVote) {
    follower = null;
    Campaign started =
        preVote
                && campaign != null
                && campaign.preVote()
                && tickCount - campaign.startTick() < PRE_VOTE_ROUND_TICKS
            ? campaign
            : new Campaign(nextRound++, tickCount, preVote, new HashSet<>());
    campaign = started;
    if (!preVote) {
      storage.setTermAndVote(storage.getTerm() + 1, localMember.id());
      LOGGER.info("campaigning for term {}: {}", storage.getTerm(), electionReason);
    }
    storage.runWhenDurable(
        () -> {
          if (!started.equals(campaign)) {
            return;
          }
          // Slow voters get twice the time in each further election.
          scheduleElection(
              preVote ? RETRY_TICKS : RETRY_TICKS << Math.min(++failedElectionCount, 5));
          RaftMessage request =
              new RaftMessage.VoteRequest(
                  createHeader(), preVote, started.round(), log.getLastPosition());
          log.listPeerAddresses(masters, localMember)
              .forEach(address -> lane.network().sendMessage(address, request));
          countVote(started, localMember);
        });
  }

  private void countVote(Campaign current, Member voter) {
    current.votes().add(voter);
    Configuration configuration = requireNonNull(log.getConfiguration());
    Set<NodeId> voterIds =
        current.votes().stream()
            .filter(member -> identities.isVoter(configuration, member))
            .map(Member::id)
            .collect(Collectors.toSet());
    if (!configuration.isQuorum(voterIds)) {
      return;
    }
    campaign = null;
    if (current.preVote()) {
      startCampaign(false);
      return;
    }
    LOGGER.info("elected master in term {}", storage.getTerm());
    failedElectionCount = 0;
    leaderContactTick = tickCount;
    leader =
        new RaftLeader(
            lane, storage, localMember, masters, identities, createHeader(), () -> commitIndex);
    leader.appendEntry(new byte[0]);
  }

  private void stepDown(String reason) {
    campaign = null;
    follower = null;
    leaderContactTick = -LEADER_ALIVE_TICKS;
    if (leader != null) {
      LOGGER
          .atLevel(handoverCallback != null ? Level.INFO : Level.WARN)
          .log("stepping down as master of term {}: {}", storage.getTerm(), reason);
      leader = null;
      offer = null;
      electionReason = "this node stepped down";
      scheduleElection(ELECTION_TIMEOUT_TICKS);
      if (leadershipAnnounced) {
        leadershipAnnounced = false;
        listener.onLeadershipEnded();
      }
    }
  }

  private void handleDisconnect(NodeAddress address) {
    if (follower != null && follower.getLeader().address().equals(address)) {
      electionReason = "the connection to master " + address + " failed";
      scheduleElection(0);
      stepDown(electionReason);
    }
  }

  private void handleMessage(NodeIdentity sender, RaftMessage message) {
    RaftMessage.Header header = message.header();
    boolean foreign = log.getLastIndex() > 0 && header.groupId() != createHeader().groupId();
    if (!admission.isAdmitted() || foreign) {
      return;
    }
    identities.recordProcess(Member.createMember(sender));
    // Admission can have installed a snapshot.
    commitTo(0);
    boolean preVote = message instanceof RaftMessage.VoteRequest request && request.preVote();
    if (header.term() > storage.getTerm() && !preVote) {
      stepDown(sender.address() + " is in term " + header.term());
      storage.setTermAndVote(header.term(), null);
    }
    if (message instanceof RaftMessage.VoteRequest request) {
      handleVoteRequest(sender, request);
    } else if (message instanceof RaftMessage.VoteReply reply) {
      if (campaign != null && reply.granted() && reply.round() == campaign.round()) {
        countVote(campaign, Member.createMember(sender));
      }
    } else if (header.term() == storage.getTerm()) {
      handleCurrentMessage(sender, message);
    } else if (message instanceof RaftMessage.Append
        || message instanceof RaftMessage.SnapshotChunk) {
      // Tells a deposed leader the term.
      lane.network()
          .sendMessage(
              sender.address(),
              new RaftMessage.VoteReply(
                  new RaftMessage.Header(header.groupId(), storage.getTerm()), 0, false));
    }
  }

  private void handleCurrentMessage(NodeIdentity sender, RaftMessage message) {
    switch (message) {
      case RaftMessage.Append append ->
          commitTo(followLeader(sender, append.header()).handleAppend(append, commitIndex));
      case RaftMessage.SnapshotChunk chunk -> {
        followLeader(sender, chunk.header()).handleSnapshotChunk(chunk);
        commitTo(0);
      }
      case RaftMessage.AppendReply reply when leader != null -> {
        RaftLeader currentLeader = leader;
        currentLeader.handleReply(sender, reply);
        advanceLeaderCommit(currentLeader);
        transferLeadership(currentLeader);
      }
      case RaftMessage.TimeoutNow _ when canCampaign() && leader == null -> {
        electionReason = "master " + sender.address() + " hands over its leadership";
        startCampaign(false);
      }
      default -> {}
    }
  }

  private void handleVoteRequest(NodeIdentity sender, RaftMessage.VoteRequest request) {
    NodeId votedFor = storage.getVotedFor();
    boolean available =
        request.preVote()
            ? leader == null && tickCount - leaderContactTick >= LEADER_ALIVE_TICKS
            : votedFor == null || votedFor.equals(sender.id());
    Configuration configuration = log.getConfiguration();
    boolean granted =
        available
            && (configuration == null
                || identities.findOriginal(configuration, Member.createMember(sender)) == null)
            && request.header().term() >= storage.getTerm()
            && request.lastPosition().compareTo(log.getLastPosition()) >= 0;
    RaftMessage reply =
        new RaftMessage.VoteReply(
            new RaftMessage.Header(request.header().groupId(), storage.getTerm()),
            request.round(),
            granted);
    if (granted && !request.preVote()) {
      campaign = null;
      storage.setTermAndVote(storage.getTerm(), sender.id());
      scheduleElection(ELECTION_TIMEOUT_TICKS);
      storage.runWhenDurable(() -> lane.network().sendMessage(sender.address(), reply));
      return;
    }
    if (granted
        && tickCount >= nextYieldTick
        && (campaign == null
            || (campaign.preVote() && sender.id().compareTo(localMember.id()) < 0))) {
      // Yield to the other candidate instead of splitting the vote, but only once in each of its
      // rounds, because it may never receive the replies.
      nextYieldTick = tickCount + PRE_VOTE_ROUND_TICKS;
      campaign = null;
      electionTick = Math.max(electionTick, tickCount + 2 * RETRY_TICKS);
    }
    lane.network().sendMessage(sender.address(), reply);
  }

  private RaftFollower followLeader(NodeIdentity sender, RaftMessage.Header header) {
    Invariants.checkInvariant(
        leader == null, "%s and this node both lead term %s", sender, header.term());
    RaftFollower current = follower;
    if (current == null) {
      LOGGER.info("following master {} in term {}", sender.address(), header.term());
      current = new RaftFollower(lane.network(), storage, sender, header, List.copyOf(masters));
      follower = current;
    }
    campaign = null;
    failedElectionCount = 0;
    nextYieldTick = 0;
    leaderContactTick = tickCount;
    scheduleElection(ELECTION_TIMEOUT_TICKS);
    finishHandover();
    return current;
  }

  private void handleDurable() {
    if (leader != null) {
      advanceLeaderCommit(leader);
    } else if (follower != null) {
      follower.sendReply(0);
    }
  }

  private void advanceLeaderCommit(RaftLeader currentLeader) {
    commitTo(currentLeader.computeCommitIndex());
    if (!leadershipAnnounced && commitIndex >= currentLeader.getFirstIndex()) {
      leadershipAnnounced = true;
      currentLeader.sendHeartbeats();
      listener.onLeadershipStarted(storage.getTerm());
    }
  }

  /**
   * Delivers a snapshot that is ahead of the commit index, then the entries up to {@code index}.
   */
  private void commitTo(long index) {
    if (commitIndex < log.getSnapshotIndex()) {
      commitIndex = log.getSnapshotIndex();
      listener.onSnapshot(log.getSnapshot());
    }
    if (index > commitIndex) {
      List<LogEntry> entries = log.copyEntries(commitIndex + 1, index, Long.MAX_VALUE);
      commitIndex = index;
      commitTick = tickCount;
      listener.onCommitted(entries);
    }
  }

  private void transferLeadership(RaftLeader currentLeader) {
    NodeAddress successor = null;
    if (handoverCallback != null) {
      successor = currentLeader.listSuccessors(retirementNanos).stream().findFirst().orElse(null);
    } else if (offer != null
        && lane.scheduler().getNanos() - offer.nanos() < HANDOVER_TIMEOUT_NANOS
        && currentLeader.listSuccessors(offer.nanos()).contains(offer.successor())) {
      successor = offer.successor();
    }
    if (successor != null) {
      lane.network().sendMessage(successor, new RaftMessage.TimeoutNow(createHeader()));
      stepDown("handing over to " + successor);
    }
  }

  private void finishHandover() {
    Runnable callback = handoverCallback;
    if (callback != null) {
      handoverCallback = null;
      if (leader != null) {
        stepDown("this node is shutting down");
      }
      callback.run();
    }
  }

  private RaftMessage.Header createHeader() {
    return new RaftMessage.Header(
        requireNonNull(log.getConfiguration()).groupId(), storage.getTerm());
  }
}
