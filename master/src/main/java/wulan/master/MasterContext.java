package wulan.master;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Message;
import wulan.runtime.NodeId;
import wulan.runtime.Request;
import wulan.runtime.Rpc;
import wulan.runtime.Scheduler;
import wulan.state.NodeReport;

/** What a {@link MasterComponent} knows beyond the cluster state. State loop only. */
public interface MasterContext {
  Scheduler getScheduler();

  /** Returns the latest heartbeat report of a data node in this term, or null. */
  @Nullable NodeReport getNodeReport(NodeId nodeId);

  /** Serves a {@code MasterClient.query} type for the rest of this term. */
  <R extends Message, Q extends Request<R>> void registerQueryHandler(
      Class<Q> type, Rpc.Handler<Q, R> handler);
}
