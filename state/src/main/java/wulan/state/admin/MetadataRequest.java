package wulan.state.admin;

import java.util.List;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;
import wulan.state.index.Template;
import wulan.state.settings.Settings;

/**
 * A client's change of index or cluster metadata. A request with a {@code requestId} takes effect
 * once, however often it is retried.
 */
public sealed interface MetadataRequest extends MasterRequest {
  /** Deletes those of {@code indices} that still exist. */
  @TypeId(208)
  record DeleteIndices(List<IndexUuid> indices) implements MetadataRequest {}

  /** Lets nodes delete their files of an index that the state lacks. */
  @TypeId(4128)
  record DeleteDanglingIndex(IndexUuid index) implements MetadataRequest {}

  /**
   * Changes dynamic settings on all of {@code indices}, or on none.
   *
   * @param changes as for {@link Settings#applyChanges}
   * @param preserveExisting whether keys that an index already sets are left as they are
   * @param resolvedVersion the state version in which the client's names selected {@code indices}
   */
  @TypeId(213)
  record UpdateIndexSettings(
      long requestId,
      List<IndexUuid> indices,
      Settings changes,
      boolean preserveExisting,
      @Since(value = 5, defaultValue = "9223372036854775807", droppable = true)
          long resolvedVersion)
      implements MetadataRequest {
    /** Creates a request for {@code indices} themselves, whatever replaces them. */
    public UpdateIndexSettings(
        long requestId, List<IndexUuid> indices, Settings changes, boolean preserveExisting) {
      this(requestId, indices, changes, preserveExisting, Long.MAX_VALUE);
    }
  }

  /** Changes cluster settings as {@link Settings#applyChanges} does. */
  @TypeId(212)
  record UpdateClusterSettings(
      long requestId, Settings persistentChanges, Settings transientChanges)
      implements MetadataRequest {}

  /** Applies all of {@code actions} in one state version, or none. */
  @TypeId(211)
  record UpdateAliases(long requestId, List<AliasAction> actions) implements MetadataRequest {}

  /** Creates {@code template}, or unless {@code createOnly} replaces it. */
  @TypeId(210)
  record PutTemplate(long requestId, Template template, boolean createOnly)
      implements MetadataRequest {}

  /** Deletes the templates of {@code kind} whose names match {@code pattern}. */
  @TypeId(209)
  record DeleteTemplates(long requestId, Template.Kind kind, String pattern)
      implements MetadataRequest {}
}
