package wulan.rest.job;

import com.fasterxml.jackson.databind.JsonNode;
import wulan.api.query.Query;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;
import wulan.dsl.search.SearchBodyParser;
import wulan.jobs.JobAction;
import wulan.jobs.JobService;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.search.SearchParameters;
import wulan.runtime.WulanException;

/** Serves {@code _delete_by_query} or {@code _update_by_query}. */
record WriteByQueryHandler(JobService jobs, boolean deletes) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    request.getAuthorizer().authorizeRequest(Access.READ, request.getRequiredString("index"));
    if (request.getString("routing") != null && request.getValues("routing").isEmpty()) {
      throw WulanException.createValidationError(
          "[routing] is empty; give a value, or omit the parameter to write to all shards");
    }
    JsonOptions body =
        new JsonOptions(deletes ? "delete_by_query" : "update_by_query", request.getJsonBody());
    // The high-level REST client says that a deletion needs no sources.
    if (deletes && body.getBoolean("_source", false)) {
      throw WulanException.createValidationError("[_source] of a delete by query must be false");
    }
    JsonNode bodyQuery = JobRequestParser.findQuery(body);
    Query query = SearchParameters.parseUriQuery(request);
    if (query == null) {
      if (bodyQuery == null && deletes) {
        throw WulanException.createValidationError("query is missing");
      }
      query = bodyQuery == null ? Query.MATCH_ALL : QueryParser.parseQuery(bodyQuery);
    }
    request.getBoolean("request_cache", false); // There is no request cache.
    JobRequestParser parser = new JobRequestParser(request, body);
    return parser.prepareStart(
        jobs,
        parser.parseParameters(
            deletes
                ? new JobAction.Delete()
                : new JobAction.Update(JobRequestParser.findScript(body)),
            SearchParameters.parseScope(request),
            SearchBodyParser.applySlice(query, body.findNode("slice")),
            body.findNode("sort"),
            request.getInt(
                "scroll_size", body.getInt("size", JobRequestParser.DEFAULT_BATCH_SIZE, 1))));
  }
}
