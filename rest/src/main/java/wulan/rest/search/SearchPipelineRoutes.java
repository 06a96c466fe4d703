package wulan.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import wulan.dsl.search.SearchPipelineParser;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexTemplates;
import wulan.state.index.Template;
import wulan.state.settings.Settings;

/**
 * The endpoints of search pipelines, which the cluster state keeps as a kind of {@link Template}. A
 * pipeline can affect the searches of any index, so changing one needs access to all.
 */
public record SearchPipelineRoutes(AdminContext context) {
  private static final String PATH = "/_search/pipeline";
  private static final Template.Kind KIND = Template.Kind.SEARCH_PIPELINE;

  public void registerRoutes(RestRouter router) {
    router.registerRoute("PUT", Access.ADMIN, this::preparePut, PATH + "/{name}");
    router.registerRoute("DELETE", Access.ADMIN, this::prepareDelete, PATH + "/{name}");
    router.registerRoute("GET", Access.READ, this::prepareGet, PATH, PATH + "/{name}");
  }

  private RestHandler.Action preparePut(RestRequest request) {
    String name = request.getRequiredString("name");
    if (!name.matches("[^_\\-\\p{Cntrl},*][^\\p{Cntrl},*]{0,254}")) {
      throw WulanException.createIllegalArgument(
          "search pipeline name ["
              + name
              + "] must have at most 255 characters, not start with '_' or '-', and contain no ',' or '*'");
    } else if (request.getBody().length == 0) {
      throw WulanException.createParsingError("request body is required");
    }
    ObjectNode definition = request.getJsonBody();
    SearchPipelineParser.parsePipeline(definition);
    Template pipeline =
        new Template(
            KIND,
            name,
            List.of(),
            null,
            List.of(),
            Settings.EMPTY,
            Json.createObject(),
            List.of(),
            definition);
    return context.prepareUpdate(
        request, _ -> new MetadataRequest.PutTemplate(context.generateId(), pipeline, false));
  }

  private RestHandler.Action prepareDelete(RestRequest request) {
    String pattern = request.getRequiredString("name");
    return context.prepareUpdate(
        request, _ -> new MetadataRequest.DeleteTemplates(context.generateId(), KIND, pattern));
  }

  private RestHandler.Action prepareGet(RestRequest request) {
    List<String> patterns = request.getList("name");
    return context.prepareAction(
        request,
        (state, callback) -> {
          ObjectNode json = Json.createObject();
          IndexTemplates.listTemplates(state, KIND).stream()
              .filter(pipeline -> IndexParameters.matchName(patterns, pipeline.name()))
              .forEach(pipeline -> json.set(pipeline.name(), pipeline.annotations()));
          callback.onSuccess(
              RestResponse.ofJson(json.isEmpty() && !patterns.isEmpty() ? 404 : 200, json));
        });
  }
}
