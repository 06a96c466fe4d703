package wulan.state;

import wulan.runtime.NodeAddress;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;

/**
 * A registered node. It stays registered while offline, until an operator forgets it.
 *
 * @param identity the process that joined last
 * @param zone the failure domain, or an empty string
 * @param oldDisk whether this process started on a disk that lacks the previous boot or the WAL
 *     position on record
 * @param shuttingDown whether this process has announced a graceful stop
 * @param registeredVersion the state version in which this node ID first joined
 * @param statusVersion the state version in which the node last joined or was marked offline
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
    long statusVersion) {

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
    this(identity, name, httpAddress, zone, masterEligible, dataNode, online, oldDisk, false, 0, 0);
  }

  public NodeId getId() {
    return identity.id();
  }

  public NodeAddress getAddress() {
    return identity.address();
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
        version);
  }

  /** Returns this node with the outcome of the first join of its process. */
  public NodeInfo withRegistration(boolean newOldDisk, long newRegisteredVersion) {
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
        statusVersion);
  }

  public NodeInfo withShuttingDown() {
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
        statusVersion);
  }
}
