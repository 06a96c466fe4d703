package wulan.simulator.fault;

import java.util.Map;
import java.util.random.RandomGenerator;
import wulan.runtime.Nanos;
import wulan.simulator.cluster.NodeProcess;

/** Disk faults that destroy nothing which was durable. */
final class DiskFaults {
  private final NodeSupervisor supervisor;
  private final RandomGenerator random;

  DiskFaults(NodeSupervisor supervisor, RandomGenerator random) {
    this.supervisor = supervisor;
    this.random = random;
  }

  void addFaults(Map<String, Fault> faults) {
    faults.put(
        "stalled disk", node -> ProcessFaults.toggleFault(node.getMachine()::setDiskStalled));
    faults.put(
        "slow disk",
        node -> {
          long syncNanos = random.nextLong(Nanos.ofSeconds(2));
          node.getMachine().setSyncNanos(syncNanos);
          return () -> {
            node.getMachine().setSyncNanos(0);
            // A running task, such as the reading of the free space, still takes its time.
            supervisor.recordLateEffect(syncNanos + NodeSupervisor.FLOOD_STAGE_DELAY_NANOS);
          };
        });
    faults.put(
        "full disk",
        node -> {
          supervisor.expectDiskErrors(node);
          Runnable freeDisk = ProcessFaults.toggleFault(node.getMachine().getDisk()::setFull);
          return () -> {
            freeDisk.run();
            supervisor.recordFreedDisk();
          };
        });
    faults.put(
        "failed fsync",
        node -> {
          supervisor.expectDiskErrors(node);
          Runnable disarm =
              ProcessFaults.toggleFault(node.getMachine().getDisk()::setNextSyncFails);
          // What a failed fsync did not write stays in the page cache until the power fails.
          return random.nextBoolean()
              ? disarm
              : () -> {
                disarm.run();
                node.getMachine().losePower();
              };
        });
    faults.put(
        "store failure",
        node -> {
          NodeProcess process = node.findProcess();
          if (process == null) {
            return () -> {};
          }
          process.engine().failOperationAfter(random.nextInt(10));
          return () -> process.engine().failOperationAfter(-1);
        });
  }
}
