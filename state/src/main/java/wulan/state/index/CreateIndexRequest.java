package wulan.state.index;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;
import wulan.state.settings.Settings;

/**
 * Asks the master to create an index. The caller draws {@code uuid}, so a repeated request
 * succeeds, and any other index of that name gives {@code resource_already_exists_exception}.
 */
@TypeId(201)
public record CreateIndexRequest(
    IndexUuid uuid, String name, Settings settings, JsonNode mapping, List<Alias> aliases)
    implements MasterRequest {}
