package wulan.master.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.metadata.IndexCreation;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.admin.MetadataRequest;
import wulan.state.backup.BackupChange;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.BackupRun;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.StagedIndex;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.index.IndexValidator;
import wulan.state.settings.Settings;

/** Replaces closed indices by {@link StagedIndex staged} ones, once those are whole. */
final class IndexReplacement {
  private static final Logger LOG = LoggerFactory.getLogger(IndexReplacement.class);

  private IndexReplacement() {}

  /** Returns the form in which {@code restored} waits to replace a closed index. */
  static IndexMetadata stageIndex(IndexMetadata restored) {
    return restored
        .withName(StagedIndex.formatName(restored.uuid()))
        .withSettings(restored.settings().withSetting(IndexSettings.HIDDEN.key(), true))
        .withBlock(IndexBlock.CLOSED)
        .withAliases(new TreeMap<>());
  }

  /**
   * Returns {@code restored} with the aliases of {@code closed} as well, so that none disappears.
   * Only an alias among {@code restoredAliasNames}, which the restore defines on any index, moves
   * or changes.
   */
  static IndexMetadata inheritAliases(
      IndexMetadata restored, IndexMetadata closed, Set<String> restoredAliasNames) {
    SortedMap<String, Alias> aliases = new TreeMap<>(closed.aliases());
    aliases.keySet().removeAll(restoredAliasNames);
    aliases.putAll(restored.aliases());
    return restored.withAliases(aliases);
  }

  static Set<String> listAliasNames(Collection<IndexMetadata> indices) {
    Set<String> names = new HashSet<>();
    indices.forEach(index -> names.addAll(index.aliases().keySet()));
    return names;
  }

  /** Refuses to open an index of a running replacement, which would lose the writes to it. */
  static void checkStaysClosed(ClusterState state, MetadataRequest.UpdateIndexSettings update) {
    for (StagedIndex staged : StagedIndex.listStaged(state)) {
      for (IndexUuid uuid : List.of(staged.replacement().closedIndex(), staged.getUuid())) {
        IndexState index = state.getIndex(uuid);
        if (index != null
            && update.indices().contains(uuid)
            && !IndexBlock.CLOSED.isSet(
                index
                    .metadata()
                    .withSettings(index.metadata().settings().applyChanges(update.changes())))
            && !staged.hasFailed(state.backups())) {
          throw createConflict(state, staged);
        }
      }
    }
  }

  static WulanException createConflict(ClusterState state, StagedIndex staged) {
    String advice =
        state.mayHaveLostChanges(staged.getUuid())
            ? "after force-master, the only copy of its documents can be in index"
            : "to abort the restore and keep that index, delete index";
    return BackupFailures.createConflict(
        staged.run().repository(),
        staged.run().snapshotName(),
        "is being restored onto the closed index [%s], and opens it when it is done; %s [%s]"
            .formatted(staged.getFinalName(), advice, staged.index().metadata().name()));
  }

  /** Deletes the staged indices of {@code run} that are obsolete, and installs the whole ones. */
  static void reconcileRun(StateBuilder builder, BackupRun.Restore run, IndexValidator validator) {
    ClusterState state = builder.getState();
    List<StagedIndex> whole = new ArrayList<>();
    for (StagedIndex staged : StagedIndex.listStaged(state, run)) {
      IndexState closed = state.getIndex(staged.replacement().closedIndex());
      if (closed == null || !IndexBlock.CLOSED.isSet(closed.metadata())) {
        if (state.mayHaveLostChanges(staged.getUuid())) {
          detachIndex(builder, staged);
        } else {
          builder.applyChange(new StateChange.RemoveIndex(staged.getUuid()));
        }
      } else if (mustKeepBothIndices(state, staged)) {
        detachIndex(builder, staged);
      } else if (state.backups().isFinished(run) && !staged.hasFailed(state.backups())) {
        try {
          IndexBlock.READ_ONLY.checkNotSet(closed.metadata());
          whole.add(staged);
        } catch (WulanException block) {
          failReplacement(builder, staged, block);
        }
      }
    }
    failLinkedReplacements(builder, run, whole);
    returnAliases(builder, run);
    if (whole.isEmpty() || !whole.stream().allMatch(staged -> canInstall(state, staged))) {
      return;
    }
    try {
      installIndices(builder.getState(), run, whole, validator).forEach(builder::applyChange);
    } catch (WulanException conflict) {
      whole.forEach(staged -> failReplacement(builder, staged, conflict));
      returnAliases(builder, run);
    }
  }

  /** Returns the replacements of {@code run} whose staged index has failed or has been deleted. */
  private static List<BackupRun.Replacement> listFailedReplacements(
      ClusterState state, BackupRun.Restore run) {
    List<BackupRun.Replacement> failed = new ArrayList<>();
    run.indices()
        .forEach(
            (uuid, member) -> {
              if (member.replacement() != null && state.getIndex(uuid) == null) {
                failed.add(member.replacement());
              }
            });
    StagedIndex.listStaged(state, run).stream()
        .filter(staged -> staged.hasFailed(state.backups()))
        .forEach(staged -> failed.add(staged.replacement()));
    return failed;
  }

  /**
   * Removes from {@code whole}, and fails, each index that exchanges an alias with a failed
   * replacement. Installed alone, it would leave that alias on both indices or on the wrong one.
   */
  private static void failLinkedReplacements(
      StateBuilder builder, BackupRun.Restore run, List<StagedIndex> whole) {
    Deque<BackupRun.Replacement> failed =
        new ArrayDeque<>(
            whole.isEmpty() ? List.of() : listFailedReplacements(builder.getState(), run));
    while (!failed.isEmpty()) {
      BackupRun.Replacement other = failed.remove();
      for (StagedIndex staged : List.copyOf(whole)) {
        Optional<String> alias =
            findMovedAlias(staged.replacement(), other)
                .or(() -> findMovedAlias(other, staged.replacement()));
        if (alias.isPresent()) {
          whole.remove(staged);
          failed.add(staged.replacement());
          failReplacement(
              builder,
              staged,
              WulanException.createIllegalArgument(
                  "alias [%s] moves between it and an index whose restore has failed"
                      .formatted(alias.get())));
        }
      }
    }
  }

  private static Optional<String> findMovedAlias(
      BackupRun.Replacement from, BackupRun.Replacement to) {
    return to.aliases().keySet().stream().filter(name -> losesAlias(from, name)).findFirst();
  }

  private static boolean losesAlias(BackupRun.Replacement replacement, String name) {
    return replacement.closedAliases().containsKey(name)
        && !replacement.aliases().containsKey(name);
  }

  /**
   * An index that replaces none has had its aliases since the start. It gives up each one that a
   * closed index was to lose, but keeps because its replacement has failed. An alias that has
   * changed since the start stays, because a client has requested its current form.
   */
  private static void returnAliases(StateBuilder builder, BackupRun.Restore run) {
    for (BackupRun.Replacement failed : listFailedReplacements(builder.getState(), run)) {
      IndexState closed = builder.getState().getIndex(failed.closedIndex());
      for (String name : closed == null ? Set.<String>of() : closed.metadata().aliases().keySet()) {
        for (IndexState holder : builder.getState().getAliasedIndices(name)) {
          BackupRun.RestoredIndex member = run.indices().get(holder.metadata().uuid());
          if (member != null
              && member.replacement() == null
              && losesAlias(failed, name)
              && holder.getNameVersion(name) == holder.createdVersion()) {
            SortedMap<String, Alias> aliases = new TreeMap<>(holder.metadata().aliases());
            aliases.remove(name);
            builder.applyChange(new StateChange.PutIndex(holder.metadata().withAliases(aliases)));
          }
        }
      }
    }
  }

  /**
   * Lost state versions can have opened either index for writes, by completing or by aborting the
   * replacement. Only a write to the staged index proves its completion.
   */
  private static boolean mustKeepBothIndices(ClusterState state, StagedIndex staged) {
    return state.mayHaveLostChanges(staged.getUuid())
        && (staged.hasFailed(state.backups())
            || (state.backups().isFinished(staged.run())
                && !staged.hasLaterWrites(state.backups())));
  }

  /** Makes {@code staged} an ordinary closed index without aliases, which replaces nothing. */
  private static void detachIndex(StateBuilder builder, StagedIndex staged) {
    String name = "restored-" + staged.getUuid();
    while (builder.getState().getIndex(name) != null
        || builder.getState().aliasIndices().containsKey(name)) {
      name += "-1";
    }
    LOG.warn(
        "restore of [{}:{}]: force-master can have lost its end, so the restored index does not replace [{}], and is named [{}]",
        staged.run().repository(),
        staged.run().snapshotName(),
        staged.getFinalName(),
        name);
    builder.applyChange(
        new StateChange.PutIndex(
            unstageSettings(staged)
                .withName(name)
                .withBlock(IndexBlock.CLOSED)
                .withAliases(new TreeMap<>())));
  }

  private static void failReplacement(
      StateBuilder builder, StagedIndex staged, WulanException conflict) {
    BackupRun.Restore run = staged.run();
    String reason = "cannot replace the closed index: " + conflict.getFailure().reason();
    LOG.warn("restore of [{}:{}]: {}", run.repository(), run.snapshotName(), reason);
    for (ShardId shardId : run.listShardIds(staged.getUuid())) {
      BackupComponent.applyChange(
          builder,
          new BackupChange.PutOutcome(run.id(), shardId, ShardOutcome.createFailure(reason)));
    }
  }

  /** A restored shard can have only one copy so far, whose node must not have failed since. */
  private static boolean canInstall(ClusterState state, StagedIndex staged) {
    return staged.index().shards().stream()
            .allMatch(shard -> shard.findActivePrimary(state) != null)
        && state.backups().findProtectingSnapshot(staged.replacement().closedIndex()) == null;
  }

  /** One change installs all of {@code whole}, because an alias can move between them. */
  private static List<StateChange> installIndices(
      ClusterState state,
      BackupRun.Restore run,
      List<StagedIndex> whole,
      IndexValidator validator) {
    List<IndexMetadata> installed =
        whole.stream().map(staged -> unstageIndex(state, staged)).toList();
    Set<String> restoredAliasNames = listAliasNames(installed);
    for (IndexUuid uuid : run.indices().keySet()) {
      IndexState index = state.getIndex(uuid);
      if (index != null) {
        restoredAliasNames.addAll(index.metadata().aliases().keySet());
      }
    }
    StateBuilder trial = new StateBuilder(state);
    for (IndexMetadata index : installed) {
      IndexMetadata closed = requireNonNull(state.getIndex(index.name())).metadata();
      BackupRun.Replacement replacement =
          requireNonNull(requireNonNull(run.indices().get(index.uuid())).replacement());
      trial.applyChange(new StateChange.RemoveIndex(closed.uuid()));
      trial.applyChange(
          new StateChange.PutIndex(
              applyAliasChanges(
                  inheritAliases(index, closed, restoredAliasNames),
                  replacement.closedAliases(),
                  closed.aliases())));
      List<Alias> changedAliases = new ArrayList<>(closed.aliases().values());
      changedAliases.removeAll(replacement.closedAliases().values());
      RestoredFilters.checkAliases(
          closed, changedAliases, List.of(index), trial.getState(), validator);
    }
    installed.forEach(index -> IndexCreation.validateNames(trial.getState(), index));
    return trial.getChanges();
  }

  /** Returns {@code index} with the changes that turned {@code before} into {@code after}. */
  private static IndexMetadata applyAliasChanges(
      IndexMetadata index, SortedMap<String, Alias> before, SortedMap<String, Alias> after) {
    SortedMap<String, Alias> aliases = new TreeMap<>(index.aliases());
    aliases.keySet().removeIf(name -> before.containsKey(name) && !after.containsKey(name));
    for (Alias alias : after.values()) {
      if (!alias.equals(before.get(alias.name()))) {
        aliases.put(alias.name(), alias);
      }
    }
    return index.withAliases(aliases);
  }

  /** Returns those of {@code names} that an index has which {@code run} does not restore. */
  static List<String> listSharedAliasNames(
      ClusterState state, BackupRun.Restore run, Set<String> names) {
    Set<String> restoredNames = new HashSet<>();
    run.indices().values().forEach(index -> restoredNames.add(index.name()));
    return names.stream()
        .filter(
            name ->
                state.getAliasedIndices(name).stream()
                    .anyMatch(holder -> !restoredNames.contains(holder.metadata().name())))
        .toList();
  }

  /** The result lacks the aliases that have moved to another index since the restore started. */
  private static IndexMetadata unstageIndex(ClusterState state, StagedIndex staged) {
    SortedMap<String, Alias> aliases = new TreeMap<>(staged.replacement().aliases());
    IndexMetadata closed =
        requireNonNull(state.getIndex(staged.replacement().closedIndex())).metadata();
    listSharedAliasNames(state, staged.run(), aliases.keySet()).stream()
        .filter(name -> !closed.aliases().containsKey(name))
        .filter(name -> !staged.replacement().sharedAliasNames().contains(name))
        .forEach(aliases.keySet()::remove);
    return unstageSettings(staged).withName(staged.getFinalName()).withAliases(aliases);
  }

  /** Returns the metadata of {@code staged} without the settings of {@link #stageIndex}. */
  private static IndexMetadata unstageSettings(StagedIndex staged) {
    IndexMetadata metadata = staged.index().metadata();
    SortedMap<String, JsonNode> values = new TreeMap<>(metadata.settings().values());
    values.keySet().removeAll(Set.of(IndexBlock.CLOSED.getKey(), IndexSettings.HIDDEN.key()));
    Settings settings = new Settings(values);
    String hiddenValue = staged.replacement().hiddenValue();
    return metadata.withSettings(
        hiddenValue == null
            ? settings
            : settings.withSetting(IndexSettings.HIDDEN.key(), hiddenValue));
  }
}
