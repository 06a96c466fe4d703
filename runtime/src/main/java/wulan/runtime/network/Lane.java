package wulan.runtime.network;

import wulan.runtime.NodeIdentity;
import wulan.runtime.task.LoopLagMeter;
import wulan.runtime.task.Scheduler;

/** One class of traffic: an event loop and its own connections to the same lane of other nodes. */
public record Lane(Scheduler scheduler, Network network, Rpc rpc, LoopLagMeter lagMeter) {
  /** The lanes of a node. */
  public enum Kind {
    /** Votes, Raft appends, heartbeats and leases. */
    CONTROL,
    /** Master requests, publication and state snapshots. */
    STATE,
    /** Document requests and replication. */
    DATA,
    /** File copies. Its handlers run on the loop of {@link #DATA}, but its sockets need not. */
    RECOVERY,
    /** Searches: their coordination, their reduction and the requests to data nodes. */
    SEARCH
  }

  public Lane(Scheduler scheduler, Network network, NodeIdentity identity) {
    this(
        scheduler,
        network,
        new Rpc(network, scheduler, identity.bootId()),
        new LoopLagMeter(scheduler));
  }
}
