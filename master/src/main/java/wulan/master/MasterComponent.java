package wulan.master;

import wulan.runtime.NodeIdentity;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;

/**
 * Decides state changes on the elected master, on the state loop. Instances are created for each
 * term of leadership, so anything that they remember is lost in an election.
 */
public interface MasterComponent {
  /**
   * Refuses a request of any component by throwing a {@code WulanException}. Every component checks
   * a request before one executes it.
   */
  default void checkRequest(ClusterState state, MasterRequest request) {}

  /**
   * Executes {@code request} if its type belongs to this component, and returns whether it did.
   * Refuses by throwing a {@code WulanException}; changes applied before that are still committed.
   */
  boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request);

  /**
   * Reacts to the changes in {@code builder} and to elapsed time. Called after every batch of
   * requests and node changes, and at least every 100 ms, in time proportional to the change. The
   * first call of a term examines the whole state. A builder's changes are the base of the next
   * builder, or else the term has ended.
   */
  void reconcileState(StateBuilder builder);
}
