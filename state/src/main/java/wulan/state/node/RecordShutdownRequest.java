package wulan.state.node;

import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/**
 * Stores the summary of the sending process, which has surrendered its state lease and acknowledges
 * no further write, and marks it offline.
 */
@TypeId(4127)
public record RecordShutdownRequest(BootSummary summary) implements MasterRequest {
  @Override
  public boolean canActForClient() {
    return false;
  }
}
