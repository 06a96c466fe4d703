package wulan.state.node;

import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/** Asks the master to clear {@link NodeInfo#replaying} for the sending process. */
@TypeId(28420)
public record MarkReplayedRequest() implements MasterRequest {
  @Override
  public boolean canActForClient() {
    return false;
  }
}
