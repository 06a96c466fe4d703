package wulan.simulator.fault;

import wulan.simulator.cluster.SimulatedNode;

/** One kind of fault. */
@FunctionalInterface
interface Fault {
  /** Starts the fault on or around {@code node}, and returns the action that ends it. */
  Runnable injectFault(SimulatedNode node);
}
