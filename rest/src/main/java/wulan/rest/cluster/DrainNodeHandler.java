package wulan.rest.cluster;

import java.util.List;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.WulanException;
import wulan.state.node.ExcludeNodeRequest;

/**
 * {@code PUT} and {@code DELETE /_cluster/drain/{node}}: adds a node's name to the excluded names
 * or removes it, in one step on the master.
 */
public record DrainNodeHandler(AdminContext context) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    List<String> names = request.getList("node");
    if (names.size() != 1) {
      throw WulanException.createIllegalArgument("[node] must be one node name, but was " + names);
    }
    boolean excluded = request.getMethod().equals("PUT");
    return context.prepareUpdate(request, _ -> new ExcludeNodeRequest(names.getFirst(), excluded));
  }
}
