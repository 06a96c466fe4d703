package wulan.coordinator.search;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import wulan.runtime.Lane;

/** What the searches of one coordinator share. Data loop only. */
record SearchServices(
    Lane lane,
    CopyDirectory directory,
    SearchAdmission admission,
    HedgeDelay hedgeDelay,
    LongConsumer latencyListener,
    BooleanSupplier masterKnown) {}
