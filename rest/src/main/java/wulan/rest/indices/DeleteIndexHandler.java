package wulan.rest.indices;

import java.util.List;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.WulanException;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;

/** {@code DELETE /{index}}. */
public record DeleteIndexHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    List<String> expression = request.getList("index");
    if (expression.isEmpty()) {
      throw WulanException.createValidationError("index / indices is missing");
    }
    IndexOptions options =
        IndexParameters.parseOptions(request, new IndexOptions(false, true, true, false, true));
    return context.prepareUpdate(
        request,
        state -> {
          IndexParameters.checkDeletion(state, expression);
          return new MetadataRequest.DeleteIndices(
              IndexParameters.listUuids(
                  IndexResolver.resolveConcreteIndices(state, expression, options)));
        });
  }
}
