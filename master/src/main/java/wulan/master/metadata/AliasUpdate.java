package wulan.master.metadata;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import wulan.master.MasterContext;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.admin.AliasAction;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexNames;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.index.IndexValidator;

/** Turns a list of alias actions into state changes, after checking their combined result. */
final class AliasUpdate {
  /** Each action needs an index, and its wildcards skip closed indices. */
  private static final IndexOptions OPTIONS = new IndexOptions(false, false, true, false, false);

  private record AddedAlias(IndexUuid index, String name) {}

  private final ClusterState state;
  private final Map<IndexUuid, SortedMap<String, Alias>> aliasesByIndex = new TreeMap<>();
  private final Set<IndexUuid> removedIndices = new TreeSet<>();
  private final Set<AddedAlias> addedAliases = new LinkedHashSet<>();
  private final Set<String> missingAliasPatterns = new LinkedHashSet<>();
  private boolean hasEffect;

  private AliasUpdate(ClusterState state) {
    this.state = state;
  }

  static List<StateChange> computeChanges(
      ClusterState state,
      List<AliasAction> actions,
      MasterContext context,
      IndexValidator validator) {
    AliasUpdate update = new AliasUpdate(state);
    actions.forEach(update::applyAction);
    return update.buildChanges(context, validator);
  }

  /** Throws a 400 unless each of {@code aliasNames} is a valid alias in {@code state}. */
  static void validateAliases(ClusterState state, Set<String> aliasNames) {
    for (String name : aliasNames) {
      IndexNames.validateAliasName(name);
      if (state.getIndex(name) != null) {
        throw IndexNames.createInvalidAliasName(
            name, "an index exists with the same name as the alias");
      }
      List<String> writeIndices = new ArrayList<>();
      for (IndexState index : state.getAliasedIndices(name)) {
        Alias alias = requireNonNull(index.metadata().aliases().get(name));
        if (alias.indexRouting() != null && alias.indexRouting().contains(",")) {
          throw WulanException.createIllegalArgument(
              "alias [" + name + "] has several index routing values associated with it");
        }
        if (Boolean.TRUE.equals(alias.writeIndex())) {
          writeIndices.add(index.metadata().name());
        }
      }
      if (writeIndices.size() > 1) {
        throw WulanException.createIllegalArgument(
            "alias [" + name + "] has more than one write index " + writeIndices);
      }
    }
  }

  private void applyAction(AliasAction action) {
    List<IndexState> indices =
        IndexResolver.resolveConcreteIndices(state, action.indexExpression(), OPTIONS);
    indices.forEach(index -> IndexBlock.READ_ONLY.checkNotSet(index.metadata()));
    switch (action) {
      case AliasAction.Add(_, Alias alias) -> {
        for (IndexState index : indices) {
          getAliases(index).put(alias.name(), alias);
          addedAliases.add(new AddedAlias(index.metadata().uuid(), alias.name()));
        }
        hasEffect = true;
      }
      case AliasAction.Remove remove -> removeAliases(indices, remove);
      case AliasAction.RemoveIndex _ -> {
        indices.forEach(index -> state.backups().checkDeletable(index.metadata()));
        indices.forEach(index -> removedIndices.add(index.metadata().uuid()));
        hasEffect = true;
      }
    }
  }

  /** A removal selects among the aliases that existed before the request. */
  private void removeAliases(List<IndexState> indices, AliasAction.Remove action) {
    Predicate<String> isSelected = createSelector(action.aliasPatterns());
    for (String pattern : action.aliasPatterns()) {
      if (pattern.startsWith("-")) {
        checkExclusion(pattern.substring(1));
        continue;
      }
      boolean matched = false;
      for (IndexState index : indices) {
        List<String> names = findAliasNames(index, pattern).filter(isSelected).toList();
        if (names.isEmpty() && Boolean.TRUE.equals(action.mustExist())) {
          throw createAliasesNotFound(List.of(pattern));
        }
        names.forEach(name -> removeAlias(index, name, action));
        matched |= !names.isEmpty();
      }
      if (matched) {
        hasEffect = true;
      } else if (action.mustExist() == null) {
        missingAliasPatterns.add(pattern);
      }
    }
  }

  private static Stream<String> findAliasNames(IndexState index, String pattern) {
    Set<String> names = index.metadata().aliases().keySet();
    return Wildcards.isPattern(pattern) || pattern.equals("_all")
        ? names.stream().filter(name -> Wildcards.matchesExpression(List.of(pattern), name))
        : Stream.of(pattern).filter(names::contains);
  }

  /** Returns a test of whether a name that one of {@code patterns} matches is not excluded. */
  private static Predicate<String> createSelector(List<String> patterns) {
    if (patterns.stream().noneMatch(pattern -> pattern.startsWith("-"))) {
      return _ -> true;
    }
    Map<String, Boolean> resultsByName = new HashMap<>();
    return name ->
        resultsByName.computeIfAbsent(name, _ -> Wildcards.matchesExpression(patterns, name));
  }

  /** A wildcard keeps what the request has added, so a repeated swap does not drop the alias. */
  private void removeAlias(IndexState index, String name, AliasAction.Remove action) {
    if (!addedAliases.contains(new AddedAlias(index.metadata().uuid(), name))
        || (action.indexExpression().contains(index.metadata().name())
            && action.aliasPatterns().contains(name))) {
      getAliases(index).remove(name);
    }
  }

  /** A mistyped exclusion would remove the alias that it is meant to keep. */
  private void checkExclusion(String pattern) {
    if (!Wildcards.isPattern(pattern) && !state.aliasIndices().containsKey(pattern)) {
      throw createAliasesNotFound(List.of(pattern));
    }
  }

  private List<StateChange> buildChanges(MasterContext context, IndexValidator validator) {
    if (!hasEffect && !missingAliasPatterns.isEmpty()) {
      throw createAliasesNotFound(missingAliasPatterns);
    }
    StateBuilder trial = new StateBuilder(state);
    removedIndices.forEach(uuid -> trial.applyChange(new StateChange.RemoveIndex(uuid)));
    List<IndexMetadata> changedIndices = new ArrayList<>();
    aliasesByIndex.forEach(
        (uuid, aliases) -> {
          IndexMetadata metadata = requireNonNull(state.getIndex(uuid)).metadata();
          if (aliases.equals(metadata.aliases())) {
            return;
          }
          if (!removedIndices.contains(uuid)) {
            changedIndices.add(metadata);
            trial.applyChange(new StateChange.PutIndex(metadata.withAliases(aliases)));
          } else if (!metadata.aliases().keySet().containsAll(aliases.keySet())) {
            throw IndexResolver.createIndexNotFound(metadata.name());
          }
        });
    IndexValidation.computeForEach(
        context,
        changedIndices,
        metadata -> {
          IndexMetadata updated =
              metadata.withAliases(requireNonNull(aliasesByIndex.get(metadata.uuid())));
          IndexValidation.validateChange(validator, metadata, updated);
          return updated;
        });
    Set<String> addedNames = new TreeSet<>(addedAliases.stream().map(AddedAlias::name).toList());
    validateAliases(trial.getState(), addedNames);
    for (String name : addedNames) {
      if (Alias.listHiddenFlags(trial.getState(), name).size() > 1) {
        throw WulanException.createIllegalArgument(
            "alias [" + name + "] must have the same [is_hidden] on all of its indices");
      }
    }
    return trial.getChanges();
  }

  private SortedMap<String, Alias> getAliases(IndexState index) {
    return aliasesByIndex.computeIfAbsent(
        index.metadata().uuid(), _ -> new TreeMap<>(index.metadata().aliases()));
  }

  private static WulanException createAliasesNotFound(Collection<String> patterns) {
    return new Failure(404, "aliases_not_found_exception", "aliases " + patterns + " missing")
        .withDetail("resource.id", String.join(",", patterns))
        .withDetail("resource.type", "aliases")
        .toException();
  }
}
