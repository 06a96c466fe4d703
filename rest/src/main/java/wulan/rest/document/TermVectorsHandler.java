package wulan.rest.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.dsl.json.JsonFields;
import wulan.dsl.json.JsonOptions;
import wulan.engineapi.document.TermVectorAnalyzer;
import wulan.engineapi.store.StoredDocument;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;

/**
 * Serves {@code _termvectors} and {@code _mtermvectors}: it reads the sources, analyzes them on
 * this node, and asks their shards for the statistics of the terms.
 */
final class TermVectorsHandler {
  /** One request to the shards, for some terms of {@code item}. */
  private record Lookup(TermVectorItem item, List<Query> queries) {}

  private static final long LEASE_TIMEOUT_NANOS = Nanos.ofSeconds(5);
  private static final int MAX_DOCUMENT_COUNT = 1000;
  private static final int MAX_TOKEN_COUNT = 100_000;
  private static final int MAX_RUNNING_COUNT = 64;

  /** The heap of a token that is the only one of its term, with the term's statistics. */
  private static final int BYTES_PER_TOKEN = 400;

  private final Scheduler scheduler;
  private final BlockingExecutor executor;
  private final MemoryBudgets memory;
  private final ClusterView clusterView;
  private final DocumentReader reader;
  private final SearchCoordinator searches;
  private final TermVectorAnalyzer analyzer;

  /** Data loop only. */
  private int runningCount;

  TermVectorsHandler(
      NodeRuntime runtime,
      ClusterView clusterView,
      DocumentReader reader,
      SearchCoordinator searches,
      TermVectorAnalyzer analyzer) {
    scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    executor = runtime.getExecutor(NodeRuntime.Pool.SEARCH, scheduler);
    memory = runtime.getMemory();
    this.clusterView = clusterView;
    this.reader = reader;
    this.searches = searches;
    this.analyzer = analyzer;
  }

  RestHandler.Action prepareSingle(RestRequest request) {
    ObjectNode defaults =
        TermVectorSpec.convertParameters(request).put("_id", request.getString("id"));
    return prepareCall(
        request, List.of(TermVectorSpec.parseSpec(defaults, request.getJsonBody())), false);
  }

  RestHandler.Action prepareMultiple(RestRequest request) {
    ObjectNode defaults = TermVectorSpec.convertParameters(request);
    JsonOptions body = new JsonOptions("mtermvectors", request.getJsonBody(), "parse_exception");
    JsonNode parameters = body.findNode("parameters");
    if (parameters != null) {
      defaults.setAll(JsonFields.requireObject(parameters, "parameters"));
    }
    List<JsonNode> elements =
        new ArrayList<>(JsonOptions.toList(body.findNode("docs"), element -> element));
    Stream.concat(body.getStrings("ids").stream(), request.getValues("ids").stream())
        .forEach(id -> elements.add(Json.createObject().put("_id", id)));
    body.checkFullyRead();
    if (elements.isEmpty() || elements.size() > MAX_DOCUMENT_COUNT) {
      throw WulanException.createValidationError(
          "a request must name from 1 to "
              + MAX_DOCUMENT_COUNT
              + " documents, but named "
              + elements.size());
    }
    // Each item converts its own copy of the defaults.
    request.reserveHeap(Json.estimateBytes(defaults) * (elements.size() - 1));
    return prepareCall(
        request,
        elements.stream().map(element -> TermVectorSpec.parseSpec(defaults, element)).toList(),
        true);
  }

  private RestHandler.Action prepareCall(
      RestRequest request, List<TermVectorSpec> specs, boolean isMultiple) {
    specs.stream()
        .map(spec -> spec.get().read().index())
        .distinct()
        .forEach(index -> request.getAuthorizer().authorizeRequest(Access.READ, index));
    DocumentReader.ReadOptions options = DocumentReader.ReadOptions.parseOptions(request);
    return callback -> {
      if (runningCount >= MAX_RUNNING_COUNT) {
        throw WulanException.createRejection(
            "this node already runs " + MAX_RUNNING_COUNT + " requests for term vectors");
      }
      new Call(specs, options, isMultiple, callback).readDocuments();
    };
  }

  private static long estimateBytes(TermVectorItem item) {
    return (long) BYTES_PER_TOKEN * item.countTokens() + Character.BYTES * item.sumTermLengths();
  }

  /** One request. Data loop only, except for {@link #analyzeSources}. */
  private final class Call {
    private final List<TermVectorItem> items;
    private final DocumentReader.ReadOptions options;
    private final boolean isMultiple;
    private final Callback<RestResponse> callback;
    private final long startNanos = scheduler.getNanos();
    private final ResponseBudget budget = memory.createResponseBudget();
    private final Queue<Lookup> lookups = new ArrayDeque<>();

    Call(
        List<TermVectorSpec> specs,
        DocumentReader.ReadOptions options,
        boolean isMultiple,
        Callback<RestResponse> client) {
      items = specs.stream().map(TermVectorItem::new).toList();
      this.options = options;
      this.isMultiple = isMultiple;
      runningCount++;
      callback =
          Callback.createCallback(
              response -> {
                endCall();
                client.onSuccess(response);
              },
              failure -> {
                endCall();
                client.onFailure(failure);
              });
    }

    private void endCall() {
      runningCount--;
      budget.close();
    }

    void readDocuments() {
      List<TermVectorItem> stored = items.stream().filter(item -> item.source == null).toList();
      Callback<List<ReadOutcome>> onRead =
          callback.onResult(
              outcomes -> {
                for (int i = 0; i < stored.size(); i++) {
                  addOutcome(stored.get(i), outcomes.get(i));
                }
                clusterView.awaitLease(
                    LEASE_TIMEOUT_NANOS,
                    callback.onResult(
                        state ->
                            executor.submitTask(
                                () -> analyzeSources(state),
                                callback.onResult(_ -> runNextLookup()))));
              });
      if (stored.isEmpty()) {
        onRead.onSuccess(List.of());
      } else {
        reader.readDocuments(
            stored.stream().map(item -> item.spec.get()).toList(), options, onRead);
      }
    }

    private static void addOutcome(TermVectorItem item, ReadOutcome outcome) {
      GetSpec get = item.spec.get();
      StoredDocument document = outcome.document();
      item.index = outcome.index();
      item.failure = get.findFailure(outcome);
      if (item.failure == null && document != null) {
        item.source = document.source();
        item.version = document.version();
        item.routing = document.routing() == null ? get.read().id() : document.routing();
      }
    }

    /** Returns the number of tokens. */
    private int analyzeSources(ClusterState state) {
      int tokenCount = 0;
      for (TermVectorItem item : items) {
        try {
          int maxTokenCount = MAX_TOKEN_COUNT - tokenCount;
          TaskMemory.runTask(
              () -> {
                analyzeSource(state, item, maxTokenCount);
                return item;
              });
        } catch (WulanException failure) {
          item.failure = failure.getFailure();
        }
        tokenCount += item.countTokens();
        budget.reserveBytes(estimateBytes(item));
        List<Query> queries = item.listStatisticsQueries();
        int lookupSize = Limit.CLAUSE_COUNT.getCount();
        for (int start = 0; start < queries.size(); start += lookupSize) {
          lookups.add(
              new Lookup(
                  item, queries.subList(start, Math.min(queries.size(), start + lookupSize))));
        }
      }
      return tokenCount;
    }

    private void analyzeSource(ClusterState state, TermVectorItem item, int maxTokenCount) {
      TermVectorSpec spec = item.spec;
      byte[] source = item.source;
      if (source == null) {
        return;
      } else if (spec.artificialSource() != null) {
        item.routing = spec.get().read().routing();
        item.index =
            IndexResolver.resolveReadTarget(state, spec.get().read().index(), item.routing)
                .index()
                .metadata();
      } else {
        source =
            SourceFilter.parseMappingFilter(requireNonNull(item.index).mapping().findSourceFilter())
                .filterSource(source);
      }
      item.vectors =
          analyzer.analyzeSource(
              requireNonNull(item.index),
              source,
              spec.fields(),
              spec.analyzerNames(),
              maxTokenCount);
    }

    private void runNextLookup() {
      Lookup lookup = lookups.poll();
      if (lookup == null) {
        sendResponse();
        return;
      }
      TermVectorItem item = lookup.item;
      SearchScope scope =
          new SearchScope(
              List.of(requireNonNull(item.index).name()),
              IndexOptions.DEFAULT,
              item.routing == null ? List.of() : List.of(item.routing),
              options.preference());
      Query query = new Query.Bool(List.of(), List.of(), lookup.queries, List.of(), null);
      searches.collectStatistics(
          new SearchRequest(
              scope,
              SearchBody.createBody(query, HitsRequest.NONE),
              SearchRequest.getClientTimeoutNanos(),
              false,
              false),
          Callback.createCallback(
              statistics -> {
                item.addStatistics(statistics);
                runNextLookup();
              },
              failure -> {
                // Each further lookup could wait for the same unavailable shard.
                lookups.forEach(skipped -> skipped.item.failure = failure.getFailure());
                item.failure = failure.getFailure();
                sendResponse();
              }));
    }

    private void sendResponse() {
      Failure failure = items.getFirst().failure;
      if (!isMultiple && failure != null) {
        callback.onFailure(failure.toException());
        return;
      }
      long tookMillis = Nanos.toMillis(scheduler.getNanos() - startNanos);
      RestResponse response =
          RestResponse.ofJson(
              200,
              generator -> {
                if (!isMultiple) {
                  items.getFirst().writeItem(generator, tookMillis);
                  return;
                }
                generator.writeStartObject();
                generator.writeArrayFieldStart("docs");
                for (TermVectorItem item : items) {
                  item.writeItem(generator, tookMillis);
                }
                generator.writeEndArray();
                generator.writeEndObject();
              });
      callback.onSuccess(
          response
              .withAdmittedBytes(items.stream().mapToLong(TermVectorsHandler::estimateBytes).sum())
              .withFailurePaths(
                  items.stream().anyMatch(item -> item.failure != null)
                      ? MultiGetHandler.FAILURE_PATHS
                      : List.of()));
    }
  }
}
