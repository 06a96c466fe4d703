package wulan.rest.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.PutMappingRequest;

/** {@code PUT /{index}/_mapping}. */
public record PutMappingHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    if (request.getBody().length == 0) {
      throw new WulanException(400, "parse_exception", "request body is required");
    }
    ObjectNode patch = request.getJsonBody();
    if (patch.has("_doc")) {
      throw WulanException.createIllegalArgument(
          "Types cannot be provided in put mapping requests");
    }
    List<String> expression = request.getList("index");
    IndexOptions options = IndexParameters.parseOptions(request, IndexOptions.UPDATE);
    boolean writeIndexOnly = request.getBoolean("write_index_only", false);
    return context.prepareUpdate(
        request,
        state -> {
          List<String> names =
              writeIndexOnly ? replaceByWriteIndices(state, expression, options) : expression;
          return new PutMappingRequest(
              IndexParameters.listUuids(IndexResolver.resolveChangedIndices(state, names, options)),
              patch);
        });
  }

  private static List<String> replaceByWriteIndices(
      ClusterState state, List<String> expression, IndexOptions options) {
    List<String> names = new ArrayList<>();
    for (String name : expression.isEmpty() ? List.of("_all") : expression) {
      if (!name.startsWith("-")
          && (name.equals("_all") || Wildcards.isPattern(name))
          && IndexResolver.resolveIndices(state, List.of(name), options).size() > 1) {
        throw WulanException.createIllegalArgument(
            "with [write_index_only], each name must have one write index, but ["
                + name
                + "] matches several indices; name the alias");
      }
      IndexResolver.DocumentTarget target = IndexResolver.findWriteTarget(state, name, null);
      names.add(target == null ? name : target.index().metadata().name());
    }
    return names;
  }
}
