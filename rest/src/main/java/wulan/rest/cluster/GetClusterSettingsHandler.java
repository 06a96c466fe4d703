package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** {@code GET /_cluster/settings}. */
public record GetClusterSettingsHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    boolean flat = request.getBoolean("flat_settings", false);
    boolean includeDefaults = request.getBoolean("include_defaults", false);
    AdminContext.parseTimeout(request); // A read has no acknowledgement to wait for.
    return context.prepareRead(
        request,
        state -> {
          ObjectNode json = Json.createObject();
          json.set("persistent", SettingsJson.renderSettings(state.persistentSettings(), flat));
          json.set("transient", SettingsJson.renderSettings(state.transientSettings(), flat));
          if (includeDefaults) {
            Settings explicit = state.persistentSettings().applyChanges(state.transientSettings());
            json.set(
                "defaults",
                SettingsJson.renderSettings(ClusterSettings.REGISTRY.listDefaults(explicit), flat));
          }
          return json;
        });
  }
}
