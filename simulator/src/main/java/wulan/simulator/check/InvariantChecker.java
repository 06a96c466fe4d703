package wulan.simulator.check;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import wulan.master.CopyLimit;
import wulan.master.StateInvariants;
import wulan.runtime.IndexUuid;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;

/** Applies the {@link StateInvariants} to each committed change, and to the whole of each state. */
final class InvariantChecker {
  /** The source of each live reindex, as it was just before its alias moved. */
  private final Map<Long, IndexMetadata> replacedSourcesByJobId = new HashMap<>();

  /** Checks {@code current}, which follows {@code previous}. */
  void checkState(ClusterState previous, ClusterState current) {
    checkNames(current);
    if (current.version() == previous.version() + 1) {
      checkCopyLimit(previous, current);
    }
  }

  /** Checks one change of a version, which is about to be applied to {@code state}. */
  void checkChange(ClusterState state, StateChange change) {
    StateInvariants.checkZones(state, change);
    if (change instanceof StateChange.PutIndex(IndexMetadata after)) {
      IndexState before = state.getIndex(after.uuid());
      if (before != null) {
        checkBlocks(before.metadata(), after);
      }
    } else if (change instanceof StateChange.RemoveIndex(IndexUuid uuid)) {
      IndexState index = state.getIndex(uuid);
      if (index != null) {
        StateInvariants.checkBlocks(index.metadata(), null);
      }
    }
  }

  static void checkNames(ClusterState state) {
    Map<String, Set<IndexUuid>> aliasIndices = new TreeMap<>();
    for (IndexState indexState : state.indices().values()) {
      IndexMetadata index = indexState.metadata();
      checkCondition(
          index.uuid().equals(state.indexNames().get(index.name())),
          () -> "aliases: the name [" + index.name() + "] does not resolve to " + index.uuid());
      for (Alias alias : index.aliases().values()) {
        aliasIndices.computeIfAbsent(alias.name(), _ -> new TreeSet<>()).add(index.uuid());
      }
    }
    checkCondition(
        aliasIndices.equals(state.aliasIndices())
            && state.indexNames().size() == state.indices().size(),
        () ->
            "aliases: the lookup tables %s and %s differ from the indices, whose aliases are %s"
                .formatted(state.indexNames(), state.aliasIndices(), aliasIndices));
    aliasIndices.keySet().forEach(name -> StateInvariants.checkAlias(state, name));
  }

  static void checkCopyLimit(ClusterState previous, ClusterState current) {
    StateInvariants.checkCopyLimit(previous, countCopies(current) - countCopies(previous), current);
  }

  private static long countCopies(ClusterState state) {
    return state.indices().values().stream()
        .mapToLong(index -> CopyLimit.countCopies(index.metadata()))
        .sum();
  }

  private void checkBlocks(IndexMetadata before, IndexMetadata after) {
    StateInvariants.checkBlocks(before, after);
    if (StateInvariants.entersPhase(before, after, IndexSwap.Phase.REPLACED)) {
      replacedSourcesByJobId.put(requireNonNull(after.swap()).jobId(), before);
    } else if (StateInvariants.entersPhase(before, after, IndexSwap.Phase.OPENING)) {
      StateInvariants.checkInheritedBlocks(
          replacedSourcesByJobId.remove(requireNonNull(after.swap()).jobId()), after);
    }
  }
}
