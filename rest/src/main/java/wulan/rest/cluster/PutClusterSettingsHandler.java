package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import wulan.dsl.json.JsonFields;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.admin.MetadataRequest;
import wulan.state.settings.Settings;

/** {@code PUT /_cluster/settings}. */
public record PutClusterSettingsHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    ObjectNode body = request.getJsonBody();
    JsonFields.checkKeys(body, "cluster settings", List.of("persistent", "transient"));
    Settings persistent = SettingsJson.parseSettings(body.path("persistent"), "");
    Settings transients = SettingsJson.parseSettings(body.path("transient"), "");
    if (persistent.values().isEmpty() && transients.values().isEmpty()) {
      throw WulanException.createValidationError("no settings to update");
    }
    boolean flat = request.getBoolean("flat_settings", false);
    ObjectNode response = Json.createObject();
    response.set(
        "persistent", SettingsJson.renderSettings(Settings.EMPTY.applyChanges(persistent), flat));
    response.set(
        "transient", SettingsJson.renderSettings(Settings.EMPTY.applyChanges(transients), flat));
    return context.prepareUpdate(
        request,
        _ ->
            new MetadataRequest.UpdateClusterSettings(context.generateId(), persistent, transients),
        (acknowledged, callback) ->
            callback.onSuccess(AdminContext.createAcknowledgement(acknowledged, response)));
  }
}
