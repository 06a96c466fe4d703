package wulan.coordinator.document;

import java.util.Set;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;

/** What the dispatches of one node share. {@code activeDispatches} are told of each new state. */
record DispatchContext(
    Scheduler scheduler,
    Rpc rpc,
    MemoryBudgets memory,
    ClusterView clusterView,
    RequestClock requestClock,
    NewIndexGate newIndexGate,
    Set<PrimaryDispatch<?, ?>> activeDispatches) {}
