package wulan.consensus;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;

/** The leader's side of log replication, for one term. Control loop only. */
final class RaftLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftLeader.class);
  private static final int MAX_MESSAGE_BYTES = 512 * 1024;

  /** The process at one address: a voter, or a listed master that is to become one. */
  private static final class Peer {
    @Nullable NodeIdentity identity;

    /** The process's own list of masters; empty until it has replied. */
    List<NodeAddress> masters = List.of();

    long nextIndex;
    long durableIndex;
    long repliedStamp;

    /** The stamp of the latest message with data. No more data follows until it is answered. */
    long dataStamp;

    long snapshotIndex;
    int snapshotOffset;
  }

  private record Confirmation(long stamp, Runnable callback) {}

  private final Lane lane;
  private final RaftStorage storage;
  private final RaftLog log;
  private final Member localMember;
  private final SortedSet<NodeAddress> masters;
  private final VoterIdentities identities;
  private final RaftMessage.Header header;
  private final LongSupplier commitIndex;
  private final long firstIndex;
  private final Map<NodeAddress, Peer> peers = new TreeMap<>();
  private final Queue<Confirmation> confirmations = new ArrayDeque<>();
  private long lastStamp;

  RaftLeader(
      Lane lane,
      RaftStorage storage,
      Member localMember,
      SortedSet<NodeAddress> masters,
      VoterIdentities identities,
      RaftMessage.Header header,
      LongSupplier commitIndex) {
    this.lane = lane;
    this.storage = storage;
    this.localMember = localMember;
    this.masters = masters;
    this.identities = identities;
    this.header = header;
    this.commitIndex = commitIndex;
    log = storage.getLog();
    firstIndex = log.getLastIndex() + 1;
  }

  /** Returns the index of the empty entry that starts this term. */
  long getFirstIndex() {
    return firstIndex;
  }

  /** Appends {@code data}, with the next voter change if one is due, and replicates it. */
  void appendEntry(byte[] data) {
    long index = log.getLastIndex() + 1;
    Configuration change =
        index == 1 ? null : index == firstIndex ? planSoleVoterAddressChange() : planVoterChange();
    if (change != null) {
      LOGGER.info(
          "changing the voters from {} to {}", getConfiguration().voters(), change.voters());
    }
    // The first entry carries the initial configuration to voters that have not derived it.
    storage.putEntry(
        new LogEntry(header.term(), index, index == 1 ? getConfiguration() : change, data));
    sendHeartbeats();
  }

  void sendHeartbeats() {
    Set<NodeAddress> addresses = log.listPeerAddresses(masters, localMember);
    peers.keySet().retainAll(addresses);
    for (NodeAddress address : addresses) {
      sendToPeer(address, peers.computeIfAbsent(address, _ -> createPeer()));
    }
  }

  void handleReply(NodeIdentity sender, RaftMessage.AppendReply reply) {
    Peer peer = peers.get(sender.address());
    if (peer == null || reply.stamp() < peer.repliedStamp) {
      return;
    }
    peer.durableIndex =
        sender.equals(peer.identity)
            ? Math.max(peer.durableIndex, reply.durableIndex())
            : reply.durableIndex();
    if (!sender.equals(peer.identity) && !reply.masters().equals(List.copyOf(masters))) {
      LOGGER.warn(
          "master {} lists the masters {}, but this one lists {}; a voter is removed only when"
              + " most voters' lists lack it",
          sender.address(),
          reply.masters(),
          masters);
    }
    peer.masters = reply.masters();
    peer.identity = sender;
    peer.repliedStamp = reply.stamp();
    peer.nextIndex = Math.min(reply.nextIndex(), log.getLastIndex() + 1);
    peer.snapshotOffset = reply.snapshotOffset();
    if (peer.nextIndex <= log.getLastIndex() && peer.repliedStamp >= peer.dataStamp) {
      sendToPeer(sender.address(), peer);
    }
    completeConfirmations();
  }

  /** Returns the highest index of this term that is durable on a quorum, or 0. */
  long computeCommitIndex() {
    long index = computeQuorumValue(storage.getDurableIndex(), peer -> peer.durableIndex);
    return index >= firstIndex ? index : 0;
  }

  /** Returns the latest send time that a quorum has answered in this term, or 0. */
  long getConfirmedStamp() {
    return computeQuorumValue(
        Math.max(lastStamp + 1, lane.scheduler().getNanos()), peer -> peer.repliedStamp);
  }

  /** Calls back once a quorum has answered a message sent after this call. */
  void confirmLeadership(Runnable callback) {
    confirmations.add(new Confirmation(lastStamp + 1, callback));
    sendHeartbeats();
    completeConfirmations();
  }

  /** Returns the voters that have the whole log and have answered since {@code stamp}. */
  List<NodeAddress> listSuccessors(long stamp) {
    return peers.values().stream()
        .filter(peer -> peer.durableIndex == log.getLastIndex() && peer.repliedStamp >= stamp)
        .map(peer -> requireNonNull(peer.identity))
        .filter(identity -> identities.isVoter(getConfiguration(), Member.createMember(identity)))
        .map(NodeIdentity::address)
        .toList();
  }

  /**
   * Returns the next single change toward one voter at each listed address, or null. A change
   * follows a commit in this term and the commit of the previous change, so quorums overlap.
   */
  @Nullable Configuration planVoterChange() {
    if (commitIndex.getAsLong() < Math.max(firstIndex, log.getConfigurationIndex())) {
      return null;
    }
    Configuration configuration = getConfiguration();
    boolean allListedAreVoters = true;
    for (NodeAddress address : masters) {
      Member member = findCaughtUpMember(address);
      if (member != null && isDuplicate(member)) {
        member = null;
      }
      Member voterAtAddress =
          configuration.voters().stream()
              .filter(voter -> voter.address().equals(address))
              .findFirst()
              .orElse(null);
      allListedAreVoters &= member != null && member.equals(voterAtAddress);
      if (member != null && voterAtAddress == null) {
        return configuration.withVoter(member);
      } else if (member != null
          && voterAtAddress != null
          && !member.equals(voterAtAddress)
          && !voterAtAddress.id().equals(localMember.id())) {
        return configuration.withoutVoter(voterAtAddress.id());
      }
    }
    for (Member voter : configuration.listOtherVoters(localMember.id())) {
      if (allListedAreVoters && isUnlistedByQuorum(voter.address())) {
        return configuration.withoutVoter(voter.id());
      }
    }
    return null;
  }

  /**
   * Returns the configuration with the new address of a sole voter that has moved, or null. It
   * changes no quorum, so the first entry of the term carries it. A follower chooses witnesses once
   * that entry commits, and if they are lost, it must store its marks at this voter's address.
   */
  private @Nullable Configuration planSoleVoterAddressChange() {
    Configuration configuration = getConfiguration();
    return configuration.listOtherVoters(localMember.id()).isEmpty()
            && !configuration.voters().contains(localMember)
        ? configuration.withVoter(localMember)
        : null;
  }

  /** Returns whether {@code member} has the ID of a voter that has not left its own address. */
  private boolean isDuplicate(Member member) {
    Member voter = getConfiguration().findVoter(member.id());
    return voter != null
        && !voter.equals(member)
        && (!identities.isVoter(getConfiguration(), member)
            || voter.equals(findCaughtUpMember(voter.address())));
  }

  /** Returns whether the lists of most voters, this one's among them, lack {@code address}. */
  private boolean isUnlistedByQuorum(NodeAddress address) {
    return !masters.contains(address)
        && computeQuorumValue(1, peer -> peer.masters.contains(address) ? 0 : 1) == 1;
  }

  private @Nullable Member findCaughtUpMember(NodeAddress address) {
    if (address.equals(localMember.address())) {
      return localMember;
    }
    Peer peer = peers.get(address);
    boolean caughtUp =
        peer != null
            && peer.durableIndex >= Math.max(firstIndex, commitIndex.getAsLong() - 1)
            && lane.scheduler().getNanos() - peer.repliedStamp < Nanos.ofSeconds(1);
    return peer != null && caughtUp
        ? new Member(requireNonNull(peer.identity).id(), address)
        : null;
  }

  private Peer createPeer() {
    Peer peer = new Peer();
    peer.nextIndex = firstIndex;
    return peer;
  }

  private void sendToPeer(NodeAddress address, Peer peer) {
    if (!lane.network().isWritable(address)) {
      return;
    }
    lastStamp = Math.max(lastStamp + 1, lane.scheduler().getNanos());
    int maxBytes = 0;
    if (peer.repliedStamp >= peer.dataStamp && peer.nextIndex <= log.getLastIndex()) {
      peer.dataStamp = lastStamp;
      maxBytes = MAX_MESSAGE_BYTES;
    }
    lane.network()
        .sendMessage(
            address,
            peer.nextIndex <= log.getSnapshotIndex()
                ? createSnapshotChunk(peer, maxBytes)
                : new RaftMessage.Append(
                    header,
                    lastStamp,
                    log.getPosition(peer.nextIndex - 1),
                    log.copyEntries(peer.nextIndex, log.getLastIndex(), maxBytes),
                    commitIndex.getAsLong()));
  }

  private RaftMessage createSnapshotChunk(Peer peer, int maxBytes) {
    Snapshot snapshot = log.getSnapshot();
    int totalBytes = snapshot.data().length;
    int offset =
        peer.snapshotIndex == log.getSnapshotIndex()
            ? Math.min(peer.snapshotOffset, totalBytes)
            : 0;
    peer.snapshotIndex = log.getSnapshotIndex();
    byte[] bytes =
        Arrays.copyOfRange(snapshot.data(), offset, Math.min(totalBytes, offset + maxBytes));
    return new RaftMessage.SnapshotChunk(
        header,
        lastStamp,
        new Snapshot(snapshot.position(), snapshot.configuration(), bytes),
        offset,
        totalBytes);
  }

  private void completeConfirmations() {
    while (!confirmations.isEmpty() && confirmations.element().stamp() <= getConfirmedStamp()) {
      confirmations.remove().callback().run();
    }
  }

  private long computeQuorumValue(long localValue, ToLongFunction<Peer> valueFunction) {
    return getConfiguration()
        .computeQuorumValue(
            voterId ->
                voterId.equals(localMember.id())
                    ? localValue
                    : peers.values().stream()
                        .filter(
                            peer ->
                                peer.identity != null
                                    && peer.identity.id().equals(voterId)
                                    && identities.isVoter(
                                        getConfiguration(),
                                        Member.createMember(requireNonNull(peer.identity))))
                        .mapToLong(valueFunction)
                        .max()
                        .orElse(0));
  }

  private Configuration getConfiguration() {
    return requireNonNull(log.getConfiguration());
  }
}
