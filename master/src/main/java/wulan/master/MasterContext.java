package wulan.master;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;

/** What a {@link MasterComponent} knows beyond the cluster state. State loop only. */
public interface MasterContext {
  Scheduler getScheduler();

  /** Returns the latest heartbeat report of a data node in this term, or null. */
  @Nullable NodeReport getNodeReport(NodeId nodeId);

  /**
   * Returns for how long the slow {@code node} must at least stay late before its active copies are
   * rebuilt on other nodes.
   */
  default long getRebuildDelayNanos(NodeInfo node) {
    return 0;
  }

  /**
   * Returns the results of {@code function} for {@code inputs}, which are compared by identity. It
   * can throw a {@link DeferredRequestException} to compute them on another thread. A handler may
   * call it once in each execution of a request, and each result must depend only on its input and
   * the request.
   */
  default <K, V> List<V> computeInBackground(List<K> inputs, Function<K, V> function) {
    return inputs.stream().map(function).toList();
  }

  /** Serves a {@code MasterClient.query} type for the rest of this term. */
  <R extends Message, Q extends Request<R>> void registerQueryHandler(
      Class<Q> type, Rpc.Handler<Q, R> handler);
}
