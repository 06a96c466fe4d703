package wulan.rest.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexTemplates;
import wulan.state.index.Template;

/**
 * The endpoints of one kind of template. A template can affect any index, so changing one needs
 * access to all.
 */
public record TemplateRoutes(AdminContext context, Template.Kind kind) {
  public void registerRoutes(RestRouter router, String path) {
    router.registerRoute("PUT,POST", Access.ADMIN, this::preparePut, path + "/{name}");
    router.registerRoute("DELETE", Access.ADMIN, this::prepareDelete, path + "/{name}");
    router.registerRoute("GET,HEAD", Access.READ, this::prepareGet, path, path + "/{name}");
  }

  private RestHandler.Action preparePut(RestRequest request) {
    ObjectNode body = request.getJsonBody();
    if (kind == Template.Kind.LEGACY && request.getString("order") != null && !body.has("order")) {
      body.put("order", request.getInt("order", 0));
    }
    Template template = TemplateJson.parseTemplate(kind, request.getRequiredString("name"), body);
    boolean createOnly = request.getBoolean("create", false);
    return context.prepareUpdate(
        request, _ -> new MetadataRequest.PutTemplate(context.generateId(), template, createOnly));
  }

  private RestHandler.Action prepareDelete(RestRequest request) {
    String pattern = request.getRequiredString("name");
    return context.prepareUpdate(
        request, _ -> new MetadataRequest.DeleteTemplates(context.generateId(), kind, pattern));
  }

  private RestHandler.Action prepareGet(RestRequest request) {
    List<String> patterns = request.getList("name");
    boolean flat = request.getBoolean("flat_settings", false);
    return context.prepareAction(
        request,
        (state, callback) -> {
          List<Template> templates =
              IndexTemplates.listTemplates(state, kind).stream()
                  .filter(template -> IndexParameters.matchName(patterns, template.name()))
                  .toList();
          boolean missing = templates.isEmpty() && !patterns.isEmpty();
          if (missing
              && kind != Template.Kind.LEGACY
              && patterns.stream().noneMatch(Wildcards::isPattern)) {
            throw new WulanException(
                404,
                "resource_not_found_exception",
                kind.name().toLowerCase(Locale.ROOT)
                    + " template matching "
                    + patterns
                    + " not found");
          }
          callback.onSuccess(
              RestResponse.ofJson(
                  missing ? 404 : 200, TemplateJson.renderTemplates(kind, templates, flat)));
        });
  }
}
