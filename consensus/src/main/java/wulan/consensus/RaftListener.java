package wulan.consensus;

import java.util.List;

/** Receives the committed log and changes of leadership, in order, on the control loop. */
public interface RaftListener {
  /** Replaces the application's state: at startup, and when this node was too far behind. */
  void onSnapshot(Snapshot snapshot);

  void onCommitted(List<LogEntry> entries);

  /** This node leads, and all earlier entries and the term's empty first entry are delivered. */
  void onLeadershipStarted(long term);

  /** Proposals in flight may or may not commit, and pending confirmations are dropped. */
  void onLeadershipEnded();

  /**
   * A voter change is due. It rides on the next proposal, which may be empty. Called repeatedly.
   */
  void onProposalNeeded();
}
