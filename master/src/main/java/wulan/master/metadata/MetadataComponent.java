package wulan.master.metadata;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import wulan.master.CopyLimit;
import wulan.master.DeclaredZones;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeIdentity;
import wulan.runtime.OptionLimits;
import wulan.runtime.Problems;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Feature;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.admin.MetadataRequest;
import wulan.state.backup.StagedIndex;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.index.IndexTemplates;
import wulan.state.index.IndexValidator;
import wulan.state.index.PutMappingRequest;
import wulan.state.job.IndexSwap;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Setting;
import wulan.state.settings.Settings;

/**
 * Executes changes of indices, mappings, aliases, templates and settings. Each is all or nothing.
 */
public final class MetadataComponent implements MasterComponent {
  /** Beyond this many repeated fields, an entry holds a shared mapping once instead. */
  private static final int MAX_REPEATED_FIELD_COUNT = 10_000;

  private record IndexUpdate(IndexMetadata previous, IndexMetadata updated) {}

  private record MappingUpdate(Mapping merged, List<FieldMapping> changedFields) {}

  private final MasterContext context;
  private final IndexValidator validator;

  public MetadataComponent(MasterContext context, IndexValidator validator) {
    this.context = context;
    this.validator = validator;
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    ClusterState state = builder.getState();
    switch (request) {
      case CreateIndexRequest create ->
          builder.applyOnce(create.uuid().value(), () -> createIndex(state, create));
      case PutMappingRequest put -> putMapping(state, put).forEach(builder::applyChange);
      case MetadataRequest.DeleteDanglingIndex(IndexUuid uuid) -> {
        if (state.getIndex(uuid) != null) {
          throw WulanException.createIllegalArgument("index [" + uuid + "] is not dangling");
        } else if (!state.isIndexDeleted(uuid)) {
          builder.applyChange(new StateChange.RemoveIndex(uuid));
        }
      }
      case MetadataRequest.DeleteIndices delete ->
          deleteIndices(state, delete).forEach(builder::applyChange);
      case MetadataRequest.UpdateIndexSettings update ->
          builder.applyOnce(update.requestId(), () -> updateIndexSettings(state, update));
      case MetadataRequest.UpdateClusterSettings update ->
          builder.applyOnce(update.requestId(), () -> updateClusterSettings(state, update));
      case MetadataRequest.UpdateAliases update ->
          builder.applyOnce(
              update.requestId(),
              () -> AliasUpdate.computeChanges(state, update.actions(), context, validator));
      case MetadataRequest.PutTemplate put ->
          builder.applyOnce(put.requestId(), () -> putTemplate(state, put));
      case MetadataRequest.DeleteTemplates delete ->
          builder.applyOnce(
              delete.requestId(), () -> TemplateUpdate.deleteTemplates(state, delete));
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  public void reconcileState(StateBuilder builder) {}

  private List<StateChange> createIndex(ClusterState state, CreateIndexRequest request) {
    IndexState existing = state.getIndex(request.name());
    if (existing != null && existing.metadata().uuid().equals(request.uuid())) {
      return List.of();
    }
    IndexCreation.checkName(state, request.name());
    IndexSettings.REGISTRY.validateNewValues(request.settings());
    StateBuilder trial = new StateBuilder(state);
    CreateIndexRequest merged = IndexTemplates.applyTemplates(state, request);
    // Templates were validated when they were stored, by the limits of that release.
    boolean hasOwnDefinitions =
        !request.mapping().isEmpty()
            || !IndexValidation.selectAnalysis(request.settings()).isEmpty();
    IndexCreation.addIndex(
        trial,
        hasOwnDefinitions
            ? buildMetadata(state, merged)
            : OptionLimits.parseAccepted(() -> buildMetadata(state, merged)));
    return trial.getChanges();
  }

  private List<StateChange> putTemplate(ClusterState state, MetadataRequest.PutTemplate request) {
    FieldBudget budget = new FieldBudget("use the component in fewer index templates");
    return TemplateUpdate.putTemplate(
        state,
        request,
        context,
        create -> budget.addMapping(buildMetadata(state, create).mapping()));
  }

  /** Returns the index that {@code request} defines, or throws a 400. */
  private IndexMetadata buildMetadata(ClusterState state, CreateIndexRequest request) {
    String name = request.name();
    // The valid parts are checked further, so that one error names all that is unsupported.
    Problems problems = new Problems();
    Settings settings =
        IndexSettings.REGISTRY.selectValidSettings(
            Settings.EMPTY.applyChanges(request.settings()), problems);
    Mapping mapping = problems.computeValue(() -> Mapping.parseDefinition(request.mapping()));
    if (settings.getString(IndexSettings.CREATION_DATE.key()) == null) {
      settings =
          settings.withSetting(
              IndexSettings.CREATION_DATE.key(), context.getScheduler().getWallMillis());
    }
    for (Setting<Integer> count : List.of(IndexSettings.SHARD_COUNT, IndexSettings.REPLICA_COUNT)) {
      settings = settings.withSetting(count.key(), count.getValue(settings));
    }
    SortedMap<String, Alias> aliases = new TreeMap<>();
    request.aliases().forEach(alias -> aliases.put(alias.name(), alias));
    IndexMetadata metadata =
        new IndexMetadata(
            request.uuid(),
            name,
            IndexSettings.SHARD_COUNT.getValue(settings),
            IndexSettings.REPLICA_COUNT.getValue(settings),
            settings,
            Objects.requireNonNullElse(mapping, Mapping.EMPTY),
            aliases,
            // Every node must know the version, and a rollback must remain possible.
            Math.min(state.getEncodingVersion(), IndexMetadata.LATEST_ANALYSIS_VERSION),
            null,
            Feature.STAMPED_INDICES.isEnabled(state.formatVersion()));
    problems.runCheck(() -> IndexSettings.checkRequiredCopyCount(metadata.settings()));

    IndexValidation.validateNewIndex(validator, metadata, problems);
    return metadata;
  }

  private static List<StateChange> deleteIndices(
      ClusterState state, MetadataRequest.DeleteIndices request) {
    List<StateChange> changes = new ArrayList<>();
    for (IndexUuid uuid : new TreeSet<>(request.indices())) {
      IndexState index = state.getIndex(uuid);
      if (index != null) {
        // The block of a staged index is that of its snapshot, and must not prevent an abort.
        if (!index.metadata().name().equals(StagedIndex.formatName(uuid))) {
          IndexBlock.READ_ONLY.checkNotSet(index.metadata());
        }
        changes.add(new StateChange.RemoveIndex(uuid));
      }
    }
    return changes;
  }

  private List<StateChange> putMapping(ClusterState state, PutMappingRequest request) {
    List<IndexMetadata> indices = requireMetadata(state, request.indices());
    List<MappingUpdate> updates =
        mergeMappings(
            indices,
            indices.size() == 1
                ? InheritedTypes.adaptRequest(state, indices.getFirst(), request)
                : request);
    IdentityHashMap<MappingUpdate, Integer> useCounts = new IdentityHashMap<>();
    updates.forEach(update -> useCounts.merge(update, 1, Integer::sum));
    List<StateChange> changes = new ArrayList<>();
    for (int i = 0; i < indices.size(); i++) {
      IndexMetadata metadata = indices.get(i);
      MappingUpdate update = updates.get(i);
      long repeatedCount =
          (requireNonNull(useCounts.get(update)) - 1L) * update.changedFields.size();
      if (repeatedCount > Math.max(MAX_REPEATED_FIELD_COUNT, update.merged.fields().size())) {
        changes.add(new StateChange.PutIndex(metadata.withMapping(update.merged)));
      } else if (update.merged.version() != metadata.mapping().version()) {
        changes.add(
            new StateChange.PutFields(
                metadata.uuid(), update.merged.version(), update.changedFields));
      }
    }
    return changes;
  }

  /**
   * Returns the validated update of each of {@code indices}. Those that share a mapping share it.
   */
  private List<MappingUpdate> mergeMappings(
      List<IndexMetadata> indices, PutMappingRequest request) {
    FieldBudget budget = new FieldBudget("change fewer indices at once");
    IdentityHashMap<Mapping, MappingUpdate> updates = new IdentityHashMap<>();
    return IndexValidation.computeForEach(
        context,
        indices,
        metadata -> {
          MappingUpdate update =
              updates.computeIfAbsent(
                  metadata.mapping(),
                  mapping -> {
                    Mapping merged = request.applyPatch(mapping);
                    List<FieldMapping> changedFields = merged.listChangedFields(mapping);
                    budget.addChangedFields(changedFields.size());
                    return new MappingUpdate(merged, changedFields);
                  });
          if (update.merged.version() != metadata.mapping().version()) {
            IndexBlock.READ_ONLY.checkNotSet(metadata);
            if (!request.dynamic()) {
              IndexSwap.checkDefinitionChange(metadata, "the mapping");
            }
            IndexValidation.validateChange(
                validator, metadata, metadata.withMapping(update.merged));
            budget.addMapping(update.merged);
          }
          return update;
        });
  }

  private List<StateChange> updateIndexSettings(
      ClusterState state, MetadataRequest.UpdateIndexSettings request) {
    List<IndexUpdate> updates =
        IndexValidation.computeForEach(
            context,
            requireMetadata(state, request.indices()),
            metadata -> {
              IndexSwap.checkNotReplacedAfter(metadata, request.resolvedVersion());
              IndexMetadata updated =
                  IndexSettingsUpdate.applyChanges(
                      metadata, request.changes(), request.preserveExisting());
              if (!updated.equals(metadata)) {
                IndexValidation.validateChange(validator, metadata, updated);
              }
              return new IndexUpdate(metadata, updated);
            });
    List<StateChange> changes = new ArrayList<>();
    long addedCopyCount = 0;
    for (IndexUpdate update : updates) {
      if (!update.updated.equals(update.previous)) {

        addedCopyCount +=
            CopyLimit.countCopies(update.updated) - CopyLimit.countCopies(update.previous);
        changes.add(new StateChange.PutIndex(update.updated));
      }
    }
    CopyLimit.checkAddition(state, addedCopyCount);
    return changes;
  }

  private static List<StateChange> updateClusterSettings(
      ClusterState state, MetadataRequest.UpdateClusterSettings request) {
    for (Settings changes : List.of(request.persistentChanges(), request.transientChanges())) {
      ClusterSettings.REGISTRY.validateSettings(changes);
    }
    StateBuilder trial = new StateBuilder(state);
    trial.applyChange(
        new StateChange.PutSettings(
            state.persistentSettings().applyChanges(request.persistentChanges()),
            state.transientSettings().applyChanges(request.transientChanges())));
    DeclaredZones.checkUpdate(state, trial.getState());
    return trial.getChanges();
  }

  private static List<IndexMetadata> requireMetadata(ClusterState state, List<IndexUuid> uuids) {
    return uuids.stream().map(uuid -> requireMetadata(state, uuid)).toList();
  }

  private static IndexMetadata requireMetadata(ClusterState state, IndexUuid uuid) {
    IndexState index = state.getIndex(uuid);
    if (index == null) {
      throw IndexResolver.createIndexNotFound(uuid.toString());
    }
    return index.metadata();
  }
}
