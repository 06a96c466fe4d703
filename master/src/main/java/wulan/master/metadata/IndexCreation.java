package wulan.master.metadata;

import java.util.List;
import java.util.function.Function;
import wulan.master.CopyLimit;
import wulan.master.DeferredRequestException;
import wulan.master.MasterContext;
import wulan.runtime.Unit;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexNames;
import wulan.state.index.IndexValidator;
import wulan.state.settings.Settings;

/** The conditions under which the cluster state takes a new index. */
public final class IndexCreation {
  private IndexCreation() {}

  /**
   * Returns the {@code indices} of a snapshot with {@code settingChanges}, or throws a 400 or a
   * {@link DeferredRequestException}. They are validated only if they change, so that no rule of a
   * later release refuses a stored index.
   */
  public static List<IndexMetadata> changeRestoredSettings(
      List<IndexMetadata> indices,
      Settings settingChanges,
      MasterContext context,
      IndexValidator validator) {
    if (settingChanges.values().isEmpty()) {
      return indices;
    }
    Function<IndexMetadata, IndexMetadata> change =
        stored ->
            DeferredRequestException.runWithPreparations(
                () -> {
                  IndexMetadata updated =
                      IndexSettingsUpdate.applyChanges(stored, settingChanges, false);
                  IndexValidation.validateChange(validator, stored, updated);
                  return updated;
                });
    // The input is a constant, because each execution decodes new instances of the indices.
    return context
        .computeInBackground(List.of(Unit.INSTANCE), _ -> indices.stream().map(change).toList())
        .getFirst();
  }

  /** Adds an index of a snapshot, or throws a 400. */
  public static void addRestoredIndex(StateBuilder builder, IndexMetadata metadata) {
    checkName(builder.getState(), metadata.name());

    addIndex(builder, metadata);
  }

  /** Throws a 400 unless a new index can have {@code name}. */
  static void checkName(ClusterState state, String name) {
    IndexNames.validateIndexName(name);
    IndexNames.checkNotExisting(state, name);
  }

  /** Adds an index to {@code trial}, which the caller discards if this throws. */
  static void addIndex(StateBuilder trial, IndexMetadata metadata) {
    CopyLimit.checkAddition(trial.getState(), CopyLimit.countCopies(metadata));
    trial.applyChange(new StateChange.PutIndex(metadata));
    AliasUpdate.validateAliases(trial.getState(), metadata.aliases().keySet());
  }

  /**
   * Throws a 400 if the name or an alias of {@code index} conflicts with another in {@code state}.
   */
  public static void validateNames(ClusterState state, IndexMetadata index) {
    if (state.aliasIndices().containsKey(index.name())) {
      throw IndexNames.createInvalidIndexName(index.name(), "already exists as alias");
    }
    AliasUpdate.validateAliases(state, index.aliases().keySet());
  }
}
