package wulan.state.node;

import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/** Asks the master to set {@link NodeInfo#shuttingDown} for the sending process. */
@TypeId(203)
public record MarkShuttingDownRequest() implements MasterRequest {
  @Override
  public boolean canActForClient() {
    return false;
  }
}
