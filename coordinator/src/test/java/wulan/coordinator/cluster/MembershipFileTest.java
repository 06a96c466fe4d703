package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.RecordFile;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;
import wulan.state.node.BootSummary;

final class MembershipFileTest {
  private final SimulatedMachine machine = new Simulation(1).addMachine("node");

  @BeforeEach
  void recordFirstBoot() throws IOException {
    recordBoot(0);
  }

  @Test
  void reportsThePositionOfAWalThatWasAbsentDuringOneStart() throws IOException {
    replaceWal("original", "empty");
    assertThat(recordBoot(0)).containsExactly(0L);

    replaceWal("empty", "original");

    assertThat(recordBoot(8192)).containsExactly(8192L, 0L);
  }

  @Test
  void reportsEachPositionOnlyWithItsOwnWal() throws IOException {
    recordBoot(4096);
    replaceWal("original", "other");
    recordBoot(0);
    assertThat(recordBoot(20_480)).containsExactly(0L, 0L, 20_480L);

    replaceWal("other", "original");
    assertThat(recordBoot(8192)).containsExactly(4096L, 8192L, 0L, 0L);

    replaceWal("original", "other");
    assertThat(recordBoot(24_576)).containsExactly(0L, 0L, 20_480L, 24_576L, 0L);
  }

  @Test
  void shortenedWalStaysOldAfterItHasGrownAgain() throws IOException {
    replaceWal("original", "empty");
    recordBoot(0);
    replaceWal("empty", "original");
    recordBoot(8192);

    recordBoot(4096);

    assertThat(recordBoot(12_288)).containsExactly(4096L, 0L, 4096L, 12_288L);
  }

  @Test
  void reportsThePositionAfterOneStartWithoutTheDataRole() throws IOException {
    assertThat(recordBoot(0, false)).containsExactly(0L);

    assertThat(recordBoot(8192)).containsExactly(8192L, 0L);
  }

  @Test
  void unwrittenWalRestartsOnAFullDisk() throws IOException {
    machine.getDisk().setFull(true);
    recordBoot(0);
    machine.getDisk().setFull(false);

    assertThat(recordBoot(4096)).containsExactly(0L, 4096L);
  }

  @Test
  void reportsThePositionAfterOneStartWithAnUnwritableEmptyWal() throws IOException {
    machine.getDisk().setFull(true);
    recordBoot(7, 0, true);
    machine.getDisk().setFull(false);

    assertThat(recordBoot(8192).getFirst()).isEqualTo(8192L);
  }

  @Test
  void identifiesAWalByTheIdInItsGroups() throws IOException {
    recordBoot(4096);
    assertThat(recordBoot(7, 0, true)).containsExactly(0L, 0L);
    assertThat(recordBoot(7, 20_480, true)).containsExactly(0L, 0L, 20_480L);

    assertThat(recordBoot(8192)).containsExactly(4096L, 8192L, 0L, 0L);
  }

  @Test
  void walWithACorruptIdHasNoEarlierPosition() throws IOException {
    recordBoot(0);
    SimulatedDisk.corruptByte(machine.getDisk().getRoot().openDirectory("wal").openFile("id"), 8);
    SimulatedDisk.corruptByte(
        machine.getDisk().getRoot().openDirectory("wal").openFile("id.mirror"), 8);

    assertThat(recordBoot(4096)).containsExactly(0L, 0L);
  }

  @Test
  void keepsTheEarlierPositionsIfTheWalIdIsCorruptAtEachStart() throws IOException {
    recordBoot(0);
    Disk wal = machine.getDisk().getRoot().openDirectory("wal");

    SimulatedDisk.corruptByte(wal.openFile("id"), 8);
    assertThat(recordBoot(4096)).endsWith(4096L);
    SimulatedDisk.corruptByte(wal.openFile("id"), 8);
    assertThat(recordBoot(8192)).endsWith(4096L, 8192L);
  }

  @Test
  void countsAProcessThatGotTheDataRoleAfterARollback() throws IOException {
    recordBoot(0, false);
    recordBootWithoutHistory();

    assertThat(recordBoot(8192)).containsExactly(8192L, 0L, 8192L);
  }

  @Test
  void countsAProcessThatGotTheOriginalWalAfterARollback() throws IOException {
    replaceWal("original", "empty");
    recordBoot(0);
    recordBoot(0);
    replaceWal("empty", "original");
    recordBootWithoutHistory();

    assertThat(recordBoot(8192)).containsExactly(8192L, 0L, 0L, 8192L);
  }

  @Test
  void countsARolledBackProcessAfterAnUpgradeWithoutItsWal() throws IOException {
    recordBoot(0, false);
    recordBootWithoutHistory();
    replaceWal("original", "empty");
    assertThat(recordBoot(0)).containsOnly(0L);

    replaceWal("empty", "original");

    assertThat(recordBoot(8192)).containsExactly(8192L, 0L, 8192L, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithACorruptHistoryStartsWithNoEarlierPosition(boolean dataNode) throws IOException {
    recordBoot(0, dataNode);
    SimulatedDisk.corruptByte(openClusterDirectory().openFile("wal-history"), 8);
    SimulatedDisk.corruptByte(openClusterDirectory().openFile("wal-history.mirror"), 8);

    assertThat(recordBoot(dataNode ? 4096 : 0, dataNode)).containsExactly(0L, 0L);
    assertThat(recordBoot(8192)).containsExactly(0L, 0L, dataNode ? 8192L : 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"membership", "wal-history"})
  void keepsTheEarlierPositionsIfOneFileIsCorruptAtEachStart(String name) throws IOException {
    recordBoot(0);

    SimulatedDisk.corruptByte(openClusterDirectory().openFile(name), 8);
    assertThat(recordBoot(4096)).endsWith(4096L);
    SimulatedDisk.corruptByte(openClusterDirectory().openFile(name), 8);
    assertThat(recordBoot(8192)).endsWith(4096L, 8192L);
  }

  /** Release 0.4.0 writes the same files as this one, except for the mirrors. */
  @ParameterizedTest
  @ValueSource(strings = {"membership", "wal-history"})
  void keepsRolledBackProcessesIfOneFileIsCorrupt(String corruptName) throws IOException {
    Disk directory = openClusterDirectory();
    List<String> mirrorNames = List.of("membership.mirror", "wal-history.mirror");
    for (String name : mirrorNames) {
      directory.renameFile(name, "outdated-" + name);
    }
    recordBoot(2048);
    recordBoot(4096);
    directory = openClusterDirectory();
    for (String name : mirrorNames) {
      directory.renameFile("outdated-" + name, name);
    }
    SimulatedDisk.corruptByte(directory.openFile(corruptName), 8);

    assertThat(recordBoot(8192)).containsExactly(2048L, 4096L, 8192L);
  }

  /** Adds a process of release 0.2.0, which updates only the membership file. */
  private void recordBootWithoutHistory() throws IOException {
    RecordFile<MembershipFile.Content> file =
        new RecordFile<>(openClusterDirectory(), "membership", MembershipFile.Content.class);
    MembershipFile.Content stored = file.readRecord();
    List<Long> bootIds = List.of(stored.bootIds().getFirst(), 42L);
    file.writeRecord(
        new MembershipFile.Content(stored.clusterUuid(), bootIds, stored.endedBoots()));
  }

  private Disk openClusterDirectory() throws IOException {
    return machine.getDisk().getRoot().openDirectory("cluster");
  }

  /** Hides the files of the current WAL under a prefix, and uncovers those of {@code nextName}. */
  private void replaceWal(String currentName, String nextName) throws IOException {
    Disk wal = machine.getDisk().getRoot().openDirectory("wal");
    for (String name : wal.listFiles()) {
      if (!name.contains(":")) {
        wal.renameFile(name, currentName + ":" + name);
      }
    }
    for (String name : wal.listFiles()) {
      if (name.startsWith(nextName + ":")) {
        wal.renameFile(name, name.substring(nextName.length() + 1));
      }
    }
  }

  private List<Long> recordBoot(long walPosition) throws IOException {
    return recordBoot(walPosition, true);
  }

  /** Returns the reported positions of the earlier processes. */
  private List<Long> recordBoot(long walPosition, boolean dataNode) throws IOException {
    return recordBoot(0, walPosition, dataNode);
  }

  private List<Long> recordBoot(long logId, long walPosition, boolean dataNode) throws IOException {
    MembershipFile membership = new MembershipFile(machine.startProcess());
    membership.recordBoot(logId, walPosition, dataNode);
    machine.killProcess();
    return membership.listEndedBoots().stream().map(BootSummary::walPosition).toList();
  }
}
