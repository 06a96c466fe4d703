package wulan.simulator.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.ReplicationService;
import wulan.runtime.Nanos;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.simulation.SimulatedDisk;
import wulan.simulator.check.GuaranteeChecker;
import wulan.simulator.cluster.ClusterHealth;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.engine.MemoryEngine;
import wulan.wal.Positions;

/**
 * Empty, old and corrupt disks. A master's disk is destroyed only while the whole cluster is
 * healthy since the last destruction, and nothing else is until that master has recovered. Data
 * disks are mostly, but not always, spared while they hold a shard's last intact copy.
 */
final class DestructiveFaults {
  private static final Logger LOG = LoggerFactory.getLogger(DestructiveFaults.class);
  private static final int BLOCK_BYTES = 4096;

  /** A disk to return with; {@code detectable} is whether the damage leaves evidence. */
  private record Replacement(SimulatedDisk disk, boolean detectable) {}

  @FunctionalInterface
  private interface Destruction {
    /** Returns null if {@code node} has nothing to destroy. */
    @Nullable Replacement createReplacement(SimulatedNode node) throws IOException;
  }

  private final SimulatedCluster cluster;
  private final NodeSupervisor supervisor;
  private final GuaranteeChecker checker;
  private final ClusterHealth health;
  private final RandomGenerator random;
  private final Consumer<String> eventCounter;
  private final Backups backups;
  private boolean masterRecovering = true;
  private boolean dataNodeRecovering;

  DestructiveFaults(
      SimulatedCluster cluster,
      NodeSupervisor supervisor,
      GuaranteeChecker checker,
      Consumer<String> eventCounter) {
    this.cluster = cluster;
    this.supervisor = supervisor;
    this.checker = checker;
    this.eventCounter = eventCounter;
    this.backups = new Backups(cluster);
    this.health = new ClusterHealth(cluster);
    this.random = cluster.getSimulation().getRandom();
  }

  void addFaults(Map<String, Fault> faults) {
    addFault(faults, "empty disk", _ -> new Replacement(new SimulatedDisk(), true));
    addFault(faults, "old disk", this::restoreBackup);
    addFault(faults, "corrupt WAL", this::corruptWal);
    addFault(faults, "corrupt store", node -> corruptFile(node, MemoryEngine.DIRECTORY_NAME));
    addFault(faults, "corrupt Raft log", node -> corruptMetadata(node, "raft"));
    addFault(
        faults,
        "corrupt metadata file",
        node ->
            corruptMetadata(node, cluster.drawElement(List.of("cluster", "witness", "master"))));
  }

  /**
   * Notices recoveries, and takes backups. {@code faultFree} is whether no fault was active since
   * the previous call.
   */
  void observeCluster(boolean faultFree) {
    boolean mastersHealthy = health.findMasterProblem() == null;
    boolean healthy =
        mastersHealthy
            && cluster.listProcesses().size() == cluster.listNodes().size()
            && health.findNodeProblem() == null;
    masterRecovering &= !mastersHealthy;
    dataNodeRecovering &= !healthy;
    backups.observeCluster(faultFree && healthy);
  }

  private void addFault(Map<String, Fault> faults, String name, Destruction destruction) {
    faults.put(
        name,
        node -> {
          try {
            Replacement replacement = mayDestroy(node) ? destruction.createReplacement(node) : null;
            return replacement == null ? () -> {} : replaceDisk(name, node, replacement);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }

  private boolean mayDestroy(SimulatedNode node) {
    if (masterRecovering
        || (node.isMasterEligible()
            && (dataNodeRecovering || cluster.getShape().masterCount() < 3))) {
      return false;
    }
    return !node.isDataNode()
        || checker
            .getDamage()
            .isRedundant(checker.getLatestState(), node.listIdentities().getLast().id())
        || random.nextInt(4) == 0;
  }

  private Runnable replaceDisk(String name, SimulatedNode node, Replacement replacement) {
    LOG.warn("{} gets a {} (detectable: {})", node, name, replacement.detectable);
    eventCounter.accept(name + (node.isMasterEligible() ? " on a master" : " on a data node"));
    if (replacement.disk != node.getMachine().getDisk()
        || name.equals("corrupt Raft log")
        || name.equals("corrupt metadata file")) {
      // A node whose metadata is unreadable gets an empty disk later.
      node.listIdentities()
          .forEach(
              process ->
                  checker.getDamage().recordLostMarks(process.id(), checker.getLatestState()));
    }
    // A dedicated data node can run on with its corrupt block, until it reads it or restarts.
    if (replacement.disk != node.getMachine().getDisk()
        || node.isMasterEligible()
        || !name.equals("corrupt WAL")
        || random.nextBoolean()) {
      node.getMachine().killProcess();
      node.getMachine().replaceDisk(replacement.disk);
    }
    masterRecovering = node.isMasterEligible();
    dataNodeRecovering |= node.isDataNode();
    checker
        .getDamage()
        .recordDamage(node.listIdentities(), replacement.detectable, checker.getLatestState());
    if (node.isMasterEligible()) {
      backups.forgetStoredPositions();
    }
    if (random.nextBoolean()) {
      delayPeers(node);
    }
    return supervisor.holdNode(node);
  }

  /** Stops some nodes with the same role, so that the damaged disk is the first to return. */
  private void delayPeers(SimulatedNode node) {
    boolean stopsAll = node.isDataNode() && random.nextBoolean();
    for (SimulatedNode peer : node.isDataNode() ? cluster.listDataNodes() : cluster.listMasters()) {
      if (peer != node && (stopsAll || random.nextBoolean())) {
        LOG.warn("{} stops as well", peer);
        peer.getMachine().killProcess();
        cluster
            .getSimulation()
            .scheduleEvent(
                random.nextLong(Nanos.ofSeconds(random.nextBoolean() ? 10 : 50)),
                supervisor.holdNode(peer));
      }
    }
  }

  private @Nullable Replacement restoreBackup(SimulatedNode node) {
    Backups.Backup backup = backups.takeBackup(node);
    return backup == null
        ? null
        : new Replacement(
            backup.disk(), backups.isDetectable(node, backup, checker.getLatestState()));
  }

  /** Damage in the last written segment can look like a torn tail. */
  private @Nullable Replacement corruptWal(SimulatedNode node) throws IOException {
    NodeProcess process = node.findProcess();
    ReplicationService replication =
        process == null ? null : process.services().getReplicationService();
    SimulatedDisk disk = node.getMachine().getDisk();
    Disk directory = disk.getRoot().openDirectory("wal");
    List<String> names =
        directory.listFiles().stream().filter(name -> name.startsWith("segment-")).toList();
    if (replication == null || names.isEmpty()) {
      return null;
    }
    String name = cluster.drawElement(names);
    DiskFile file = directory.openFile(name);
    long blockCount = file.getSize() / BLOCK_BYTES;
    if (blockCount == 0) {
      return null;
    }
    long offset = random.nextLong(blockCount) * BLOCK_BYTES + random.nextInt(64);
    // The parity of a group restores one block, and three adjacent ones mostly have two of a group.
    int corruptCount = exceedsRedundancy(offset) ? 3 : 1;
    for (int count = 0;
        count < corruptCount && offset < file.getSize();
        count++, offset += BLOCK_BYTES) {
      SimulatedDisk.corruptByte(file, offset);
    }
    long durableSegment = Positions.getSegment(replication.createNodeReport().walPosition());
    return new Replacement(
        disk, Long.parseLong(name.substring("segment-".length())) < durableSegment);
  }

  /** Half of the random offsets corrupt one block, and the others its redundancy too. */
  private static boolean exceedsRedundancy(long offset) {
    return offset % 2 == 0;
  }

  private @Nullable Replacement corruptMetadata(SimulatedNode node, String directoryName)
      throws IOException {
    supervisor.expectCorruptMetadata(node);
    return corruptFile(node, directoryName);
  }

  private @Nullable Replacement corruptFile(SimulatedNode node, String directoryName)
      throws IOException {
    SimulatedDisk disk = node.getMachine().getDisk();
    Disk directory = disk.getRoot().openDirectory(directoryName);
    // Temporary files and trailing zeros are reserved space, whose content is never used.
    List<String> names =
        directory.listFiles().stream().filter(name -> !name.endsWith(".tmp")).toList();
    if (names.isEmpty()) {
      return null;
    }
    DiskFile file = directory.openFile(cluster.drawElement(names));
    byte[] content = file.readBytes(0, (int) file.getSize());
    int length = content.length;
    while (length > 0 && content[length - 1] == 0) {
      length--;
    }
    if (length == 0) {
      return null;
    }
    long offset = random.nextLong(length);
    SimulatedDisk.corruptByte(file, offset);
    // The Raft log has a copy of each block in the adjacent one.
    if (directoryName.equals("raft")
        && exceedsRedundancy(offset)
        && (offset ^ BLOCK_BYTES) < content.length) {
      SimulatedDisk.corruptByte(file, offset ^ BLOCK_BYTES);
    }
    return new Replacement(disk, true);
  }
}
