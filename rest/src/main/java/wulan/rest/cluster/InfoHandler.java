package wulan.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.IndexJson;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.Release;

/** {@code GET} and {@code HEAD /}. Needs no state lease, so a node answers it while it runs. */
public record InfoHandler(AdminContext context, String nodeName, String luceneVersion)
    implements RestHandler {
  /** The OpenSearch release whose REST API this server implements. Clients check it. */
  public static final String API_VERSION = "3.5.0";

  @Override
  public Action prepareAction(RestRequest request) {
    ObjectNode json =
        Json.createObject()
            .put("name", nodeName)
            .put("cluster_name", context.getClusterName())
            .put(
                "cluster_uuid",
                IndexJson.formatUuid(context.clusterView().getState().clusterUuid()));
    json.putObject("version")
        .put("distribution", "opensearch")
        .put("number", API_VERSION)
        .put("build_type", "wulan")
        .put("build_hash", Release.BUILD_NAME)
        .put("build_date", "unknown")
        .put("build_snapshot", false)
        .put("lucene_version", luceneVersion)
        .put("minimum_wire_compatibility_version", API_VERSION)
        .put("minimum_index_compatibility_version", API_VERSION);
    json.put("tagline", "Wulan Search, with the OpenSearch REST API");
    return callback -> callback.onSuccess(RestResponse.ofJson(200, json));
  }
}
