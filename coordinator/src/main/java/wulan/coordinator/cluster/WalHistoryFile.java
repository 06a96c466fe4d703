package wulan.coordinator.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.disk.MirroredRecordFile;
import wulan.state.node.BootSummary;

/**
 * Remembers to which WAL each earlier process wrote, because a node can start with more than one,
 * as after a missing mount. A position counts only in its own WAL. The ID of a WAL is in its
 * groups; in a WAL that began before format version 4, it is in the file {@code wal/id}. Every
 * method blocks; at startup.
 */
final class WalHistoryFile {
  private static final Logger LOG = LoggerFactory.getLogger(WalHistoryFile.class);
  private static final String ID_FILE_NAME = "id";

  /** The ID of a WAL without an ID file. */
  private static final long ORIGINAL_WAL_ID = 0;

  /** The ID during a start without the data role, and of a process whose history is corrupt. */
  private static final long NO_WAL_ID = -1;

  /** The boot ID of the process that found the WAL empty. */
  record WalId(long value) {}

  record Boot(long bootId, long walId, long walPosition) {}

  /**
   * The stored record.
   *
   * @param walId the WAL of the process {@code bootId}
   * @param boots the processes before that one
   * @param bootId the process that wrote this record
   */
  record Content(long walId, List<Boot> boots, long bootId) {}

  private final NodeRuntime runtime;
  private final boolean dataNode;
  private final MirroredRecordFile<Content> file;
  private final Content content;
  private final boolean fileCorrupt;
  private final boolean fileExists;

  WalHistoryFile(NodeRuntime runtime, boolean dataNode) throws IOException {
    this.runtime = runtime;
    this.dataNode = dataNode;
    file =
        new MirroredRecordFile<>(
            runtime.getDisk().openDirectory("cluster"), "wal-history", Content.class);
    Content stored = null;
    boolean corrupt = false;
    try {
      stored = file.readRecord();
    } catch (CorruptDataException exception) {
      LOG.error("any WAL of this node counts as an old disk, because {}", exception.getMessage());
      corrupt = true;
    }
    fileCorrupt = corrupt;
    fileExists = corrupt || stored != null;
    content = Objects.requireNonNullElse(stored, new Content(ORIGINAL_WAL_ID, List.of(), 0));
  }

  /**
   * Durably records the current WAL, which ends at {@code walPosition}, and returns how far it has
   * the writes of each of {@code knownBoots}, and of the later processes that this file lists.
   *
   * @param logId the ID in the groups of the WAL, or 0 if they have none
   */
  List<BootSummary> recordWal(List<BootSummary> knownBoots, long logId, long walPosition)
      throws IOException {
    List<BootSummary> earlierBoots = addLaterBoots(knownBoots);
    if (logId != 0) {
      return limitPositions(earlierBoots, logId, walPosition);
    }
    boolean mayBeReplaced = walPosition == 0 && !earlierBoots.isEmpty();
    try {
      return limitPositions(
          earlierBoots, dataNode ? identifyWal(mayBeReplaced) : NO_WAL_ID, walPosition);
    } catch (IOException exception) {
      if (walPosition > 0) {
        throw exception;
      }
      // A node that has never written to its WAL must restart on a full disk too.
      LOG.warn("cannot record that this start has an empty WAL or none: {}", exception.toString());
      if (dataNode) {
        openIdFile().deleteRecord();
      }
      return limitPositions(earlierBoots, ORIGINAL_WAL_ID, 0);
    }
  }

  /**
   * Release 0.4.0 writes this file but no mirror, so after a rollback the mirror of {@link
   * MembershipFile} lacks its processes. They count as crashed.
   */
  private List<BootSummary> addLaterBoots(List<BootSummary> knownBoots) {
    List<BootSummary> boots = new ArrayList<>(knownBoots);
    if (!knownBoots.isEmpty() && content.bootId != 0) {
      Set<Long> knownIds = knownBoots.stream().map(BootSummary::bootId).collect(Collectors.toSet());
      List<Long> listedIds =
          Stream.concat(content.boots.stream().map(Boot::bootId), Stream.of(content.bootId))
              .toList();
      for (long bootId : listedIds.reversed()) {
        if (knownIds.contains(bootId)) {
          break;
        }
        boots.add(knownBoots.size(), new BootSummary(bootId, Long.MAX_VALUE, 0));
      }
    }
    return boots;
  }

  /** Gives a WAL without an ID a new one if the original {@code mayBeReplaced} by it. */
  private long identifyWal(boolean mayBeReplaced) throws IOException {
    MirroredRecordFile<WalId> idFile = openIdFile();
    try {
      WalId stored = idFile.readRecord();
      if (stored != null) {
        repairIdFile(idFile, stored);
        return stored.value;
      } else if (!mayBeReplaced) {
        return ORIGINAL_WAL_ID;
      }
    } catch (CorruptDataException exception) {
      LOG.error("the WAL counts as an old disk, because its {}", exception.getMessage());
    }
    long walId = runtime.getIdentity().bootId();
    idFile.writeRecord(new WalId(walId));
    return walId;
  }

  private List<BootSummary> limitPositions(
      List<BootSummary> earlierBoots, long walId, long walPosition) throws IOException {
    Map<Long, Boot> storedBoots = new HashMap<>();
    content.boots.forEach(boot -> storedBoots.put(boot.bootId, boot));
    boolean changed = walId != content.walId;
    List<Boot> boots = new ArrayList<>();
    List<BootSummary> summaries = new ArrayList<>();
    for (BootSummary summary : earlierBoots) {
      long bootId = summary.bootId();
      Boot boot =
          storedBoots.getOrDefault(
              bootId,
              new Boot(bootId, inferWalId(bootId, walId, walPosition), summary.walPosition()));
      if (boot.walId == walId && boot.walPosition > walPosition) {
        // A WAL that has lost its end has lost it for every process that wrote there.
        boot = new Boot(bootId, walId, walPosition);
        changed |= storedBoots.containsKey(bootId);
      }
      boots.add(boot);
      summaries.add(
          new BootSummary(
              bootId, boot.walId == walId ? boot.walPosition : 0, summary.shutdownToken()));
    }
    try {
      // Also without a change, so that the space is reserved before a start on a full disk needs
      // it.
      file.writeRecord(new Content(walId, boots, runtime.getIdentity().bootId()));
    } catch (IOException exception) {
      if (changed || fileCorrupt) {
        throw exception;
      }
      LOG.warn("cannot record that this start has the same WAL: {}", exception.toString());
    }
    return summaries;
  }

  /** Returns the WAL of the process {@code bootId}, which {@link Content#boots} lacks. */
  private long inferWalId(long bootId, long currentWalId, long walPosition) {
    if (fileCorrupt) {
      return NO_WAL_ID;
    } else if (!fileExists || bootId == content.bootId) {
      return content.walId;
    } else if (walPosition > 0) {
      // Release 0.2.0 does not record its WAL, and assumes that the next start has the same one.
      return currentWalId;
    }
    return content.walId == NO_WAL_ID ? ORIGINAL_WAL_ID : content.walId;
  }

  private static void repairIdFile(MirroredRecordFile<WalId> idFile, WalId walId) {
    try {
      idFile.writeRecord(walId);
    } catch (IOException exception) {
      LOG.warn("cannot write the file wal/{} again: {}", ID_FILE_NAME, exception.toString());
    }
  }

  private MirroredRecordFile<WalId> openIdFile() throws IOException {
    return new MirroredRecordFile<>(
        runtime.getDisk().openDirectory("wal"), ID_FILE_NAME, WalId.class);
  }
}
