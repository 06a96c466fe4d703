package wulan.coordinator.search;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import wulan.api.aggregation.KeyFormatter;
import wulan.coordinator.search.phase.RestartQueue;
import wulan.coordinator.search.routing.CopyDirectory;
import wulan.coordinator.search.routing.HedgePolicy;
import wulan.coordinator.search.routing.OfflinePeers;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;

/** What the searches of one coordinator share. Search loop only. */
public record SearchServices(
    Lane lane,
    MemoryBudgets memory,
    CopyDirectory directory,
    OfflinePeers offlinePeers,
    StateConfirmer stateConfirmer,
    SearchTasks tasks,
    RestartQueue restartQueue,
    BlockingExecutor reductionExecutor,
    HedgePolicy hedgePolicy,
    LongConsumer latencyListener,
    BooleanSupplier masterKnown,
    KeyFormatter keyFormatter) {}
