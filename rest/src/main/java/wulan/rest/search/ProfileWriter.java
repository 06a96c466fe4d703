package wulan.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import wulan.api.search.SearchProfile;
import wulan.runtime.Json;

/** Writes the {@code profile} of a search response, in OpenSearch's structure. */
final class ProfileWriter {
  private ProfileWriter() {}

  static void writeProfile(JsonGenerator generator, SearchProfile profile) throws IOException {
    ObjectNode json = Json.createObject();
    json.putObject("coordinator")
        .put("queue_time_in_nanos", profile.queueNanos())
        .put("query_time_in_nanos", profile.queryNanos())
        .put("fetch_time_in_nanos", profile.fetchNanos())
        .put("aggregation_time_in_nanos", profile.aggregationNanos());
    ArrayNode shards = json.putArray("shards");
    profile.nodeRequests().forEach(request -> renderRequest(shards.addObject(), request));
    generator.writeFieldName("profile");
    generator.writeTree(json);
  }

  /** A node evaluates all clauses and shards in one pass, so its whole time is one collector. */
  private static void renderRequest(ObjectNode json, SearchProfile.NodeRequest request) {
    json.put("id", "[" + request.nodeId() + "]" + request.shards())
        .put("node_name", request.nodeName())
        .put("queue_time_in_nanos", request.queueNanos())
        .put("round_trip_time_in_nanos", request.roundTripNanos());
    ObjectNode search = json.putArray("searches").addObject();
    search.putArray("query");
    search.put("rewrite_time", 0);
    search
        .putArray("collector")
        .addObject()
        .put("name", "NodeSearch")
        .put("reason", "search_multi")
        .put("time_in_nanos", request.serviceNanos());
    json.putArray("aggregations");
  }
}
