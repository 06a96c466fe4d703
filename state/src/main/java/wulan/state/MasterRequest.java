package wulan.state;

import wulan.runtime.network.Message;

/** A state change that the elected master is asked for. Each type has one handler on the master. */
public interface MasterRequest extends Message {
  /**
   * Returns whether this is one of the frequent requests of nodes that name the process, term or
   * epoch to which they apply. A repetition of it is harmless, so the state does not record it.
   */
  default boolean isConditional() {
    return false;
  }

  /** Returns false if only a node's own work sends this request, which needs no credential. */
  default boolean canActForClient() {
    return !isConditional();
  }
}
