package wulan.server.metrics;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import wulan.engineapi.store.ShardStore;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.NodeStats;
import wulan.rest.admin.Nodes;
import wulan.rest.cluster.NodesInfoHandler;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;
import wulan.runtime.Json;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.server.runtime.ProcessRuntime;
import wulan.state.node.NodeInfo;

/**
 * {@code GET /_nodes/{node}/stats/{metric}}: the figures that OpenSearch's monitoring tools read.
 */
public record NodeStatsRoutes(AdminContext context, ProcessRuntime runtime, NodeMetrics metrics) {
  private static final List<String> SECTIONS =
      List.of("indices", "os", "process", "jvm", "thread_pool", "fs");

  /** The value of a figure that a node does not measure, but that opensearch-java requires. */
  private static final int UNMEASURED = -1;

  /** Asks a node for all {@link #SECTIONS}, on the data lane. */
  @TypeId(803)
  @Since(4)
  public record Query() implements Request<Report> {}

  /** {@code sections} has one member for each section. */
  @TypeId(804)
  @Since(4)
  public record Report(JsonNode sections) implements Message {}

  /** Registers the routes, and the handler by which other nodes read this node's figures. */
  public void registerRoutes(RestRouter router) {
    router.registerRoute(
        "GET",
        Access.MONITOR,
        this::prepareAction,
        "/_nodes/stats",
        "/_nodes/stats/{metric}",
        "/_nodes/{node}/stats",
        "/_nodes/{node}/stats/{metric}");
    context
        .getLane()
        .rpc()
        .registerHandler(
            Query.class,
            (_, _, reply) ->
                LocalUsage.fetchUsage(
                    context,
                    reply.onResult(
                        usage -> {
                          NodeStats process = usage.process();
                          if (process == null) {
                            reply.onFailure(
                                new WulanException(
                                    503, "timeout_exception", "the node's disk has not answered"));
                          } else {
                            reply.onSuccess(new Report(renderSections(process, usage)));
                          }
                        })));
  }

  private RestHandler.Action prepareAction(RestRequest request) {
    List<String> filters = request.getList("node");
    List<String> requested = request.getList("metric");
    List<String> sections =
        requested.isEmpty() || requested.equals(List.of("_all")) ? SECTIONS : requested;
    if (!SECTIONS.containsAll(sections)) {
      throw WulanException.createIllegalArgument(
          "[_nodes/stats] supports the metrics "
              + SECTIONS
              + ", but got "
              + requested
              + "; see /_metrics");
    }
    long timeoutNanos = AdminContext.parseTimeout(request);
    return context.prepareAction(
        request,
        (state, callback) -> {
          List<NodeInfo> nodes = NodesInfoHandler.selectNodes(context, state, filters);
          context.collectResponses(
              nodes,
              new Query(),
              timeoutNanos,
              AdminContext.continueWith(
                  callback,
                  reports ->
                      callback.onSuccess(
                          RestResponse.ofJson(200, renderResponse(nodes, reports, sections)))));
        });
  }

  private JsonNode renderResponse(
      List<NodeInfo> nodes, Map<NodeId, Report> reports, List<String> sections) {
    ObjectNode json = Json.createObject();
    json.putObject("_nodes")
        .put("total", nodes.size())
        .put("successful", reports.size())
        .put("failed", nodes.size() - reports.size());
    ObjectNode nodesJson = json.put("cluster_name", context.getClusterName()).putObject("nodes");
    for (NodeInfo node : nodes) {
      Report report = reports.get(node.getId());
      if (report != null) {
        ObjectNode nodeJson =
            Nodes.renderNode(nodesJson.putObject(node.getId().toString()), node)
                .put("timestamp", context.getScheduler().getWallMillis())
                .put("host", node.getAddress().host());
        Nodes.listRoles(node).forEach(nodeJson.putArray("roles")::add);
        sections.forEach(section -> nodeJson.set(section, report.sections().get(section)));
      }
    }
    return json;
  }

  private JsonNode renderSections(NodeStats process, LocalUsage usage) {
    ObjectNode json = Json.createObject();
    renderIndices(json.putObject("indices"), usage);
    ObjectNode cpu = json.putObject("os").putObject("cpu").put("percent", process.cpuPercent());
    List<String> periods = List.of("1m", "5m", "15m");
    IntStream.range(0, process.loadAverages().size())
        .forEach(
            i ->
                cpu.withObjectProperty("load_average")
                    .put(periods.get(i), Double.parseDouble(process.loadAverages().get(i))));
    json.withObjectProperty("os")
        .putObject("mem")
        .put("total_in_bytes", process.memoryTotalBytes())
        .put("used_in_bytes", process.memoryUsedBytes())
        .put("free_in_bytes", process.memoryTotalBytes() - process.memoryUsedBytes());
    json.putObject("process")
        .put("open_file_descriptors", process.openFileCount())
        .put("max_file_descriptors", process.maxFileCount())
        .putObject("cpu")
        .put("percent", UNMEASURED)
        .put("total_in_millis", NodeMetrics.getCpuTime().toMillis());
    renderJvm(json.putObject("jvm"), process);
    for (NodeRuntime.Pool pool : NodeRuntime.Pool.values()) {
      ThreadPoolExecutor executor = runtime.getPool(pool);
      json.withObjectProperty("thread_pool")
          .putObject(pool.name().toLowerCase(Locale.ROOT))
          .put("threads", executor.getPoolSize())
          .put("queue", executor.getQueue().size())
          .put("active", executor.getActiveCount())
          .put("largest", executor.getLargestPoolSize())
          .put("completed", executor.getCompletedTaskCount());
    }
    ObjectNode disk =
        json.putObject("fs")
            .putObject("total")
            .put("total_in_bytes", process.diskUsage().totalBytes())
            .put("free_in_bytes", process.diskUsage().freeBytes())
            .put("available_in_bytes", process.diskUsage().freeBytes());
    json.withObjectProperty("fs")
        .putArray("data")
        .add(disk.deepCopy().put("path", runtime.getDisk().directory().toString()));
    return json;
  }

  /** Searches are counted on the node that a client has sent them to. */
  private void renderIndices(ObjectNode json, LocalUsage usage) {
    json.putObject("docs")
        .put("count", sumCopies(usage, ShardStore.Stats::documentCount))
        .put("deleted", sumCopies(usage, ShardStore.Stats::deletedCount));
    putUnmeasured(json.putObject("store"), "reserved_in_bytes")
        .put("size_in_bytes", sumCopies(usage, ShardStore.Stats::sizeBytes));
    putUnmeasured(
            json.putObject("indexing"),
            "index_time_in_millis",
            "index_current",
            "index_failed",
            "delete_total",
            "delete_time_in_millis",
            "delete_current",
            "noop_update_total",
            "throttle_time_in_millis")
        .put("is_throttled", false) // OpenSearch's flag for merges that hold back writes.
        .put("index_total", metrics.getWrittenOperationCount());
    ObjectNode search = putUnmeasured(json.putObject("search"), "query_current");
    for (String phase : List.of("fetch", "scroll", "suggest")) {
      putUnmeasured(search, phase + "_total", phase + "_time_in_millis", phase + "_current");
    }
    search
        .put("query_total", metrics.getSearchCount())
        .put("query_time_in_millis", metrics.getSearchNanos() / 1_000_000);
  }

  private static ObjectNode putUnmeasured(ObjectNode json, String... names) {
    List.of(names).forEach(name -> json.put(name, UNMEASURED));
    return json;
  }

  private static long sumCopies(LocalUsage usage, ToLongFunction<ShardStore.Stats> figure) {
    return usage.copies().stream().mapToLong(copy -> figure.applyAsLong(copy.store())).sum();
  }

  private static void renderJvm(ObjectNode json, NodeStats process) {
    json.put("uptime_in_millis", process.uptimeMillis())
        .putObject("mem")
        .put("heap_used_in_bytes", process.heapUsedBytes())
        .put("heap_used_percent", 100 * process.heapUsedBytes() / process.heapMaxBytes())
        .put("heap_committed_in_bytes", Runtime.getRuntime().totalMemory())
        .put("heap_max_in_bytes", process.heapMaxBytes());
    ObjectNode collectors = json.putObject("gc").putObject("collectors");
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      collectors
          .putObject(collector.getName())
          .put("collection_count", collector.getCollectionCount())
          .put("collection_time_in_millis", collector.getCollectionTime());
    }
  }
}
