package wulan.coordinator.document;

import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;

/**
 * What the dispatches of one node share.
 *
 * @param activeDispatches are told of each new state
 * @param writesAborted once set, no write of a client is sent, because the node is about to exit
 */
record DispatchContext(
    Scheduler scheduler,
    Rpc rpc,
    MemoryBudgets memory,
    ClusterView clusterView,
    RequestClock requestClock,
    NewIndexGate newIndexGate,
    Set<PrimaryDispatch<?, ?>> activeDispatches,
    AtomicBoolean writesAborted) {}
