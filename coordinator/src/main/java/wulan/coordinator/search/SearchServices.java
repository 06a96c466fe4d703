package wulan.coordinator.search;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import wulan.api.aggregation.KeyFormatter;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Lane;
import wulan.runtime.NodeFormat;

/** What the searches of one coordinator share. Search loop only. */
record SearchServices(
    Lane lane,
    CopyDirectory directory,
    OfflinePeers offlinePeers,
    StateConfirmer stateConfirmer,
    SearchAdmission admission,
    SearchTasks tasks,
    SearchRetries retries,
    BlockingExecutor reductionExecutor,
    HedgeDelay hedgeDelay,
    LongConsumer latencyListener,
    BooleanSupplier masterKnown,
    KeyFormatter keyFormatter,
    NodeFormat format) {}
