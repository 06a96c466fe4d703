package wulan.master.service;

import java.util.List;
import java.util.function.Function;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.runtime.NodeAddress;
import wulan.runtime.NodeRuntime;

/** The control plane of a master-eligible node. */
@SuppressWarnings("DoNotCallSuggester")
public final class MasterService {
  public MasterService(
      NodeRuntime runtime,
      List<NodeAddress> masters,
      Function<MasterContext, List<MasterComponent>> componentFactory) {}

  /**
   * Transfers leadership, if held, and stops campaigning. Any thread; {@code callback} runs on the
   * control loop.
   */
  public void handOverLeadership(Runnable callback) {
    callback.run();
  }

  /** Returns figures that are at most 100 ms old. Callable from any thread. */
  public MasterStats getStats() {
    throw new UnsupportedOperationException();
  }
}
