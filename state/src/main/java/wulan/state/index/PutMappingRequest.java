package wulan.state.index;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;
import wulan.state.mapping.Mapping;

/**
 * Asks the master to merge {@code patch} into the mapping of each of {@code indices}.
 *
 * @param dynamic whether {@code patch} holds a document's new fields, and so must change no
 *     existing definition
 */
@TypeId(205)
public record PutMappingRequest(
    List<IndexUuid> indices, JsonNode patch, @Since(value = 3, droppable = true) boolean dynamic)
    implements MasterRequest {
  /** Describes a client's explicit change. */
  public PutMappingRequest(List<IndexUuid> indices, JsonNode patch) {
    this(indices, patch, false);
  }

  @Override
  public boolean canActForClient() {
    return !dynamic;
  }

  /** Returns {@code mapping} with the patch, or {@code mapping} itself if nothing changes. */
  public Mapping applyPatch(Mapping mapping) {
    return dynamic ? mapping.addDynamicFields(patch) : mapping.mergeUpdate(patch);
  }
}
