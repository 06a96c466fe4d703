package wulan.state;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.TypeId;

/** Asks the master to merge {@code patch} into the mapping of each of {@code indices}. */
@TypeId(205)
public record PutMappingRequest(List<IndexUuid> indices, JsonNode patch) implements MasterRequest {}
