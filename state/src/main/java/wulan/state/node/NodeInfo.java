package wulan.state.node;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.Since;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.witness.WalWitnesses;

/**
 * A registered node. It stays registered while offline, until an operator forgets it.
 *
 * @param identity the process that joined last
 * @param zone the failure domain, or an empty string
 * @param oldDisk whether this process started on a disk that lacks writes of an earlier one
 * @param shuttingDown whether this process has announced a graceful stop
 * @param registeredVersion the state version in which this node ID first joined
 * @param statusVersion the state version in which the node last joined or was marked offline
 * @param earlierBoots the earlier processes that in-sync entries named when this one joined
 * @param cleanShutdown what this process reported after its last acknowledgement, or null. If its
 *     token is 0, an operator has confirmed instead that the process has stopped. In both cases,
 *     the process holds no state lease and never joins again
 * @param maxFormatVersion the highest format version that the release of this process supports
 * @param slow whether the master has found this process lastingly slower than the other data nodes,
 *     or cut off from them
 * @param replaying whether this process has yet to apply the logs that it found to its stores
 * @param walWitnesses those of this process, and of each earlier one that the disk has yet to be
 *     compared with
 * @param problems what this process has last reported, or else what it is assumed to have
 */
public record NodeInfo(
    NodeIdentity identity,
    String name,
    NodeAddress httpAddress,
    String zone,
    boolean masterEligible,
    boolean dataNode,
    boolean online,
    boolean oldDisk,
    boolean shuttingDown,
    long registeredVersion,
    long statusVersion,
    @Since(2) List<EarlierBoot> earlierBoots,
    @Since(2) @Nullable BootSummary cleanShutdown,
    @Since(value = 2, defaultValue = "1") int maxFormatVersion,
    @Since(2) boolean slow,
    @Since(2) boolean replaying,
    @Since(3) List<WalWitnesses> walWitnesses,
    @Since(value = 4, defaultValue = "NONE") NodeProblems problems) {

  /** Describes a node that has not joined yet. */
  public NodeInfo(
      NodeIdentity identity,
      String name,
      NodeAddress httpAddress,
      String zone,
      boolean masterEligible,
      boolean dataNode,
      boolean online,
      boolean oldDisk) {
    this(
        identity,
        name,
        httpAddress,
        zone,
        masterEligible,
        dataNode,
        online,
        oldDisk,
        false,
        0,
        0,
        List.of(),
        null,
        FormatVersions.getLatest(),
        false,
        false,
        List.of(),
        NodeProblems.NONE);
  }

  public NodeId getId() {
    return identity.id();
  }

  public NodeAddress getAddress() {
    return identity.address();
  }

  /** Returns whether requests should depend on this node only if a shard has no other copy. */
  public boolean isAvoided() {
    return slow || shuttingDown;
  }

  /** Returns whether this process has itself reported the end of its acknowledged writes. */
  public boolean hasStoppedCleanly() {
    return cleanShutdown != null && cleanShutdown.shutdownToken() != 0;
  }

  public @Nullable EarlierBoot findEarlierBoot(long bootId) {
    return earlierBoots.stream()
        .filter(boot -> boot.summary().bootId() == bootId)
        .findFirst()
        .orElse(null);
  }

  public @Nullable WalWitnesses findWalWitnesses(long bootId) {
    return walWitnesses.stream()
        .filter(witnesses -> witnesses.bootId() == bootId)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether another node ID is online with the name and address of this offline node. */
  public boolean hasEmptyDisk(ClusterState state) {
    return state.nodes().values().stream()
        .anyMatch(
            other ->
                other.online && other.getAddress().equals(getAddress()) && other.name.equals(name));
  }

  /** Returns how much of the writes of the process {@code bootId} this process has on its disk. */
  public EarlierBoot.DiskStatus getDiskStatus(long bootId) {
    EarlierBoot boot = findEarlierBoot(bootId);
    if (bootId == identity.bootId()) {
      return EarlierBoot.DiskStatus.COMPLETE;
    } else if (boot != null) {
      return boot.diskStatus();
    }
    return oldDisk ? EarlierBoot.DiskStatus.OLD : EarlierBoot.DiskStatus.UNPROVEN;
  }

  /** Returns this node as online or offline from state version {@code version}. */
  public NodeInfo withStatus(boolean newOnline, long version) {
    return new NodeInfo(
        identity,
        name,
        httpAddress,
        zone,
        masterEligible,
        dataNode,
        newOnline,
        oldDisk,
        shuttingDown,
        registeredVersion,
        version,
        earlierBoots,
        cleanShutdown,
        maxFormatVersion,
        slow,
        replaying,
        walWitnesses,
        problems);
  }

  /** Returns this node with the outcome of the first join of its process. */
  public NodeInfo withRegistration(
      boolean newOldDisk, long newRegisteredVersion, List<EarlierBoot> newEarlierBoots) {
    return new NodeInfo(
        identity,
        name,
        httpAddress,
        zone,
        masterEligible,
        dataNode,
        online,
        newOldDisk,
        shuttingDown,
        newRegisteredVersion,
        statusVersion,
        newEarlierBoots,
        cleanShutdown,
        maxFormatVersion,
        slow,
        replaying,
        walWitnesses,
        problems);
  }

  public NodeInfo withSlow(boolean newSlow) {
    return withCondition(newSlow, replaying, walWitnesses, problems);
  }

  public NodeInfo withReplaying(boolean newReplaying) {
    return withCondition(slow, newReplaying, walWitnesses, problems);
  }

  public NodeInfo withProblems(NodeProblems newProblems) {
    return withCondition(slow, replaying, walWitnesses, newProblems);
  }

  /** Replaces the witnesses of the process {@code bootId}, or removes them if they are null. */
  public NodeInfo withWalWitnesses(long bootId, @Nullable WalWitnesses witnesses) {
    return withCondition(
        slow,
        replaying,
        Stream.concat(
                walWitnesses.stream().filter(other -> other.bootId() != bootId),
                Stream.ofNullable(witnesses))
            .toList(),
        problems);
  }

  /** Takes the witnesses of this process and of its {@link #earlierBoots} from {@code previous}. */
  public NodeInfo inheritWalWitnesses(NodeInfo previous) {
    return withCondition(
        slow,
        replaying,
        previous.walWitnesses.stream()
            .filter(
                witnesses ->
                    witnesses.bootId() == identity.bootId()
                        || findEarlierBoot(witnesses.bootId()) != null)
            .toList(),
        problems);
  }

  /**
   * Returns whether {@code other} differs at most in the {@link WalWitnesses} of the registered
   * process. Those change with each removal of a last replica, and affect no other shard.
   */
  public boolean equalsExceptOwnWitnesses(@Nullable NodeInfo other) {
    long bootId = identity.bootId();
    return other != null
        && withWalWitnesses(bootId, null).equals(other.withWalWitnesses(bootId, null));
  }

  private NodeInfo withCondition(
      boolean newSlow,
      boolean newReplaying,
      List<WalWitnesses> newWalWitnesses,
      NodeProblems newProblems) {
    return new NodeInfo(
        identity,
        name,
        httpAddress,
        zone,
        masterEligible,
        dataNode,
        online,
        oldDisk,
        shuttingDown,
        registeredVersion,
        statusVersion,
        earlierBoots,
        cleanShutdown,
        maxFormatVersion,
        newSlow,
        newReplaying,
        newWalWitnesses,
        newProblems);
  }

  public NodeInfo withShuttingDown() {
    return withShuttingDown(cleanShutdown);
  }

  /** Returns this node as stopping; {@code summary} is null until it has stopped writing. */
  public NodeInfo withShuttingDown(@Nullable BootSummary summary) {
    return new NodeInfo(
        identity,
        name,
        httpAddress,
        zone,
        masterEligible,
        dataNode,
        online,
        oldDisk,
        true,
        registeredVersion,
        statusVersion,
        earlierBoots,
        summary,
        maxFormatVersion,
        slow,
        replaying,
        walWitnesses,
        problems);
  }
}
