package wulan.rest.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.WulanException;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexOptions;
import wulan.state.settings.Settings;

/** {@code PUT /{index}/_settings}. */
public record PutIndexSettingsHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    ObjectNode body = request.getJsonBody();
    Settings changes =
        SettingsJson.parseSettings(
            body.size() == 1 && body.has("settings") ? body.path("settings") : body, "index.");
    if (changes.values().isEmpty()) {
      throw WulanException.createValidationError("no settings to update");
    }
    var resolveIndices = IndexParameters.parseChangedIndices(request, IndexOptions.UPDATE);
    boolean preserveExisting = request.getBoolean("preserve_existing", false);
    request.getBoolean("flat_settings", false); // The response has no settings to format.
    return context.prepareUpdate(
        request,
        state ->
            new MetadataRequest.UpdateIndexSettings(
                context.generateId(),
                IndexParameters.listUuids(resolveIndices.apply(state)),
                changes,
                preserveExisting,
                state.version()));
  }
}
