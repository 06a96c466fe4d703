package wulan.state.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.Since;
import wulan.state.ClusterState;
import wulan.state.lease.RemovalFence;
import wulan.state.node.RetainedFiles;

/**
 * The copies of one shard.
 *
 * @param primaryTerm 0 until the shard has had a primary
 * @param epoch incremented by every attempt to change the in-sync set
 * @param primaryAllocationId the copy that holds {@code primaryTerm}, or 0
 * @param historyId the term that the last {@code accept_data_loss} started, or 0
 * @param historyStartTerms the latest terms, in ascending order, whose primary was promoted without
 *     proof that it had every acknowledged write. Each starts a new history. A list of 8 or more
 *     can lack the earliest ones, unless it starts with 0
 * @param retainedFiles at most one entry for each node
 * @param emptyTermStart the latest start of a term that no log may show, or null
 * @param fences the removals from the in-sync set that may be unacknowledged, at most one for each
 *     node
 */
public record ShardRouting(
    long primaryTerm,
    long epoch,
    long primaryAllocationId,
    long historyId,
    List<ShardCopy> copies,
    @Since(2) List<Long> historyStartTerms,
    @Since(2) List<RetainedFiles> retainedFiles,
    @Since(3) @Nullable TermStart emptyTermStart,
    @Since(4) List<RemovalFence> fences) {
  public static final ShardRouting UNASSIGNED = new ShardRouting(0, 0, 0, List.of());

  private static final int MAX_HISTORY_COUNT = 1024;

  /** The limit before {@link Feature#LONG_HISTORY_LISTS}. */
  private static final int SHORT_HISTORY_COUNT = 8;

  /**
   * An immutable list of two copies takes 16 bytes, and all empty ones are one object, which
   * matters with a routing for each shard.
   */
  public ShardRouting {
    copies = List.copyOf(copies);
    historyStartTerms = List.copyOf(historyStartTerms);
    retainedFiles = List.copyOf(retainedFiles);
    fences = List.copyOf(fences);
  }

  /** Describes a shard that still has its original history. */
  public ShardRouting(
      long primaryTerm, long epoch, long primaryAllocationId, List<ShardCopy> copies) {
    this(primaryTerm, epoch, primaryAllocationId, 0, copies, List.of(), List.of(), null, List.of());
  }

  /** Returns the primary if it is active, and null otherwise. */
  public @Nullable ShardCopy findActivePrimary(ClusterState state) {
    ShardCopy primary = findAllocation(primaryAllocationId);
    return primary != null && primary.isActive(state) ? primary : null;
  }

  public @Nullable ShardCopy findCopy(NodeId nodeId) {
    for (ShardCopy copy : copies) {
      if (copy.nodeId().equals(nodeId)) {
        return copy;
      }
    }
    return null;
  }

  public @Nullable ShardCopy findAllocation(long allocationId) {
    for (ShardCopy copy : copies) {
      if (copy.allocationId() == allocationId) {
        return copy;
      }
    }
    return null;
  }

  /** Returns the in-sync copy if there is exactly one, and null otherwise. */
  public @Nullable ShardCopy findSoleInSyncCopy() {
    List<ShardCopy> inSyncCopies = copies.stream().filter(ShardCopy::isInSync).toList();
    return inSyncCopies.size() == 1 ? inSyncCopies.getFirst() : null;
  }

  public List<ShardCopy> listActiveCopies(ClusterState state) {
    return copies.stream().filter(copy -> copy.isActive(state)).toList();
  }

  public boolean hasInSyncCopy(NodeId nodeId) {
    ShardCopy copy = findCopy(nodeId);
    return copy != null && copy.isInSync();
  }

  /** Returns the nodes whose copy is in sync here, but not in {@code next}. */
  public List<NodeId> listRemovedNodes(ShardRouting next) {
    return copies.stream()
        .filter(ShardCopy::isInSync)
        .map(ShardCopy::nodeId)
        .filter(nodeId -> !next.hasInSyncCopy(nodeId))
        .toList();
  }

  /** Returns the first term of the current history, or 0 if it is the original one. */
  public long getHistoryStartTerm() {
    return Math.max(historyId, historyStartTerms.isEmpty() ? 0 : historyStartTerms.getLast());
  }

  /**
   * Returns whether the primary of {@code laterTerm} is known to have had every write that was
   * acknowledged in {@code earlierTerm}.
   */
  public boolean isInOneHistory(long earlierTerm, long laterTerm) {
    // Histories before the oldest listed one can have been dropped from a full list.
    boolean unknown =
        historyStartTerms.size() >= SHORT_HISTORY_COUNT
            && earlierTerm < historyStartTerms.getFirst();
    return !unknown
        && Stream.concat(Stream.of(historyId), historyStartTerms.stream())
            .noneMatch(startTerm -> earlierTerm < startTerm && startTerm <= laterTerm);
  }

  /** Returns the files on {@code nodeId} that await an operator's decision, or null. */
  public @Nullable RetainedFiles findRetainedFiles(NodeId nodeId) {
    for (RetainedFiles files : retainedFiles) {
      if (files.nodeId().equals(nodeId) && files.awaitsOperator()) {
        return files;
      }
    }
    return null;
  }

  /** Returns whether {@code process} itself has reported files that await an operator. */
  public boolean hasReportedFiles(NodeIdentity process) {
    RetainedFiles files = findRetainedFiles(process.id());
    return files != null && files.bootId() == process.bootId();
  }

  /** Returns whether an operator has given up the files on {@code nodeId} that end in that term. */
  public boolean mayDiscardFiles(NodeId nodeId, long lastTerm) {
    return retainedFiles.stream()
        .anyMatch(files -> files.nodeId().equals(nodeId) && lastTerm < files.discardBeforeTerm());
  }

  public ShardRouting withCopies(List<ShardCopy> newCopies) {
    return new ShardRouting(
        primaryTerm,
        epoch,
        primaryAllocationId,
        historyId,
        newCopies,
        historyStartTerms,
        retainedFiles,
        emptyTermStart,
        fences);
  }

  public ShardRouting withFences(List<RemovalFence> newFences) {
    return new ShardRouting(
        primaryTerm,
        epoch,
        primaryAllocationId,
        historyId,
        copies,
        historyStartTerms,
        retainedFiles,
        emptyTermStart,
        newFences);
  }

  /** Returns this routing in its next epoch, with that term and primary. */
  public ShardRouting withPrimary(long newTerm, long newAllocationId) {
    return new ShardRouting(
        newTerm,
        epoch + 1,
        newAllocationId,
        historyId,
        copies,
        historyStartTerms,
        retainedFiles,
        emptyTermStart,
        fences);
  }

  /** Returns this routing with a history that starts in the current term. */
  public ShardRouting withNewHistory(boolean dataLossAccepted, int formatVersion) {
    List<Long> startTerms = new ArrayList<>(historyStartTerms);
    startTerms.add(primaryTerm);
    boolean isLong = Feature.LONG_HISTORY_LISTS.isEnabled(formatVersion);
    if (isLong && startTerms.size() == SHORT_HISTORY_COUNT) {
      startTerms.addFirst(0L);
    } else if (startTerms.size() > (isLong ? MAX_HISTORY_COUNT : SHORT_HISTORY_COUNT)) {
      startTerms.removeFirst();
    }
    return new ShardRouting(
        primaryTerm,
        epoch,
        primaryAllocationId,
        dataLossAccepted ? primaryTerm : historyId,
        copies,
        startTerms,
        retainedFiles,
        emptyTermStart,
        fences);
  }

  /** Replaces the entry of {@code nodeId}, or removes it if {@code files} is null. */
  public ShardRouting withRetainedFiles(NodeId nodeId, @Nullable RetainedFiles files) {
    List<RetainedFiles> entries =
        Stream.concat(
                retainedFiles.stream().filter(entry -> !entry.nodeId().equals(nodeId)),
                Stream.ofNullable(files))
            .toList();
    return new ShardRouting(
        primaryTerm,
        epoch,
        primaryAllocationId,
        historyId,
        copies,
        historyStartTerms,
        entries,
        emptyTermStart,
        fences);
  }

  /** Keeps an earlier start at the same sequence number, which fewer new histories can precede. */
  public ShardRouting withEmptyTermStart(TermStart start) {
    if (emptyTermStart != null && emptyTermStart.inheritedSeqNo() == start.inheritedSeqNo()) {
      return this;
    }
    return new ShardRouting(
        primaryTerm,
        epoch,
        primaryAllocationId,
        historyId,
        copies,
        historyStartTerms,
        retainedFiles,
        start,
        fences);
  }
}
