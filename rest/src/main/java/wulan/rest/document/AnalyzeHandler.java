package wulan.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import wulan.api.document.AnalyzeRequest;
import wulan.dsl.json.JsonOptions;
import wulan.engineapi.document.TextAnalyzer;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.ClusterView;
import wulan.state.index.IndexResolver;

/** Serves {@code _analyze} on the node that receives it. */
public final class AnalyzeHandler implements RestHandler {
  private static final long LEASE_TIMEOUT_NANOS = Nanos.ofSeconds(5);
  private static final int MAX_RUNNING_COUNT = 64;

  private final ClusterView clusterView;
  private final BlockingExecutor executor;
  private final TextAnalyzer analyzer;

  /** Data loop only. */
  private int runningCount;

  private AnalyzeHandler(
      ClusterView clusterView, BlockingExecutor executor, TextAnalyzer analyzer) {
    this.clusterView = clusterView;
    this.executor = executor;
    this.analyzer = analyzer;
  }

  public static void registerRoutes(
      RestRouter router, NodeRuntime runtime, ClusterView clusterView, TextAnalyzer analyzer) {
    BlockingExecutor executor =
        runtime.getExecutor(NodeRuntime.Pool.SEARCH, runtime.getLane(Lane.Kind.DATA).scheduler());
    router.registerRoute(
        "GET,POST",
        Access.READ,
        new AnalyzeHandler(clusterView, executor, analyzer),
        "/_analyze",
        "/{index}/_analyze");
  }

  @Override
  public Action prepareAction(RestRequest request) {
    String indexName = request.getString("index");
    AnalyzeRequest analyzeRequest = parseBody(request.getJsonBody());
    return callback ->
        clusterView.awaitLease(
            LEASE_TIMEOUT_NANOS,
            callback.onResult(
                state -> {
                  if (runningCount >= MAX_RUNNING_COUNT) {
                    callback.onFailure(
                        WulanException.createRejection(
                            "this node already runs " + MAX_RUNNING_COUNT + " analyze requests"));
                    return;
                  }
                  runningCount++;
                  executor.submitTask(
                      () -> {
                        if (request.isCancelled()) {
                          throw RestRequest.createCancellation();
                        }
                        return analyzer.analyzeText(
                            indexName == null
                                ? null
                                : IndexResolver.resolveReadTarget(state, indexName, null)
                                    .index()
                                    .metadata(),
                            analyzeRequest);
                      },
                      Callback.createCallback(
                          response -> {
                            runningCount--;
                            callback.onSuccess(RestResponse.ofJson(200, response));
                          },
                          failure -> {
                            runningCount--;
                            callback.onFailure(failure);
                          }));
                }));
  }

  private static AnalyzeRequest parseBody(JsonNode body) {
    JsonOptions options = new JsonOptions("analyze_request", body);
    AnalyzeRequest request =
        new AnalyzeRequest(
            parseStrings(options, "text"),
            options.findString("analyzer"),
            options.findString("normalizer"),
            options.findString("field"),
            options.findNode("tokenizer"),
            JsonOptions.toList(options.findNode("char_filter"), filter -> filter),
            JsonOptions.toList(options.findNode("filter"), filter -> filter),
            options.getBoolean("explain", false),
            parseStrings(options, "attributes"));
    options.checkFullyRead();
    if (request.texts().isEmpty()) {
      throw WulanException.createValidationError("text is missing");
    }
    boolean hasComponents =
        request.tokenizer() != null
            || !request.charFilters().isEmpty()
            || !request.tokenFilters().isEmpty();
    if ((hasComponents ? 1 : 0)
            + (request.analyzer() != null ? 1 : 0)
            + (request.normalizer() != null ? 1 : 0)
        > 1) {
      throw WulanException.createValidationError(
          "only one of [analyzer], [normalizer] and a tokenizer with filters can be given");
    }
    return request;
  }

  private static List<String> parseStrings(JsonOptions options, String key) {
    return JsonOptions.toList(options.findNode(key), value -> JsonOptions.toText(key, value));
  }
}
