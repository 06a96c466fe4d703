package wulan.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import wulan.api.document.ByteSearch;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.rest.http.Access;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.PartialFailure;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;

/** Serves {@code _bulk}. The error of an invalid item names its line in the request body. */
final class BulkHandler implements RestHandler {
  private static final List<String> PARAMETER_NAMES =
      List.of("routing", "require_alias", "pipeline");

  private final DocumentCoordinator coordinator;

  BulkHandler(DocumentCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  @Override
  public boolean parsesBodyByLine() {
    return true;
  }

  @Override
  public Action prepareAction(RestRequest request) {
    long startNanos = System.nanoTime();
    WriteSpec defaults = new WriteSpec("index");
    defaults.index = request.getString("index");
    defaults.readParameters(request, PARAMETER_NAMES);
    defaults.sourceFilter = SourceParameters.parseSourceFilter(request);
    WriteOptions options = WriteParameters.parseRemainingOptions(request);
    if (request.getBody().length == 0) {
      throw new WulanException(400, "parse_exception", "request body is required");
    }
    List<BulkItem> items =
        new BulkParser(request.getBody(), defaults)
            .parseItems(
                index -> {
                  request.setFirstIndex(index);
                  checkCapacity(index, request.getBody());
                });
    request.reserveParametersForItems(items.size());
    List<DocumentWrite> writes = new ArrayList<>(items.size());
    Set<String> authorizedIndices = new HashSet<>();
    for (BulkItem item : items) {
      request.reserveIndexName(item.spec().index);
      if (item.write() != null) {
        if (authorizedIndices.add(item.write().index())) {
          request.getAuthorizer().authorizeRequest(Access.WRITE, item.write().index());
        }
        writes.add(item.write());
      }
    }
    return callback ->
        coordinator.writeDocuments(
            writes,
            options,
            request.getAuthorizer(),
            callback.onResult(
                outcomes -> {
                  long tookMillis = Nanos.toMillis(System.nanoTime() - startNanos);
                  callback.onSuccess(
                      RestResponse.ofJson(
                              200,
                              generator ->
                                  writeResponse(
                                      generator, items, outcomes, options.refresh(), tookMillis))
                          .withFailurePaths(listFailurePaths(items, outcomes))
                          .withPartialFailure(describeFailures(items, outcomes)));
                }));
  }

  private void checkCapacity(String index, byte[] body) {
    // An item has at most two lines.
    int lineCount = 0;
    for (int offset = 0;
        offset < body.length && lineCount < 2 * DocumentCoordinator.MIN_IMPORT_ITEM_COUNT;
        lineCount++) {
      offset = ByteSearch.findLineEnd(body, offset) + 1;
    }
    coordinator.precheckWrites(index, lineCount / 2, body.length);
  }

  private static boolean hasFailure(List<BulkItem> items, List<WriteOutcome> outcomes) {
    return outcomes.size() < items.size()
        || outcomes.stream().anyMatch(outcome -> outcome.result() instanceof WriteResult.Failed);
  }

  private static PartialFailure describeFailures(
      List<BulkItem> items, List<WriteOutcome> outcomes) {
    if (!hasFailure(items, outcomes)) {
      return PartialFailure.NONE;
    }
    List<Integer> statuses = new ArrayList<>();
    for (BulkItem item : items) {
      if (item.failure() != null) {
        statuses.add(item.failure().status());
      }
    }
    for (WriteOutcome outcome : outcomes) {
      if (outcome.result() instanceof WriteResult.Failed failed) {
        statuses.add(failed.failure().status());
      }
    }
    return new PartialFailure(statuses, 0);
  }

  /** A path below {@code items} shows every failure only if it names the operation of all items. */
  private static List<String> listFailurePaths(List<BulkItem> items, List<WriteOutcome> outcomes) {
    if (!hasFailure(items, outcomes)) {
      return List.of();
    }
    List<String> operations = items.stream().map(item -> item.spec().operation).distinct().toList();
    String prefix = "items." + (operations.size() == 1 ? operations.getFirst() : "*");
    return List.of("errors", prefix + ".status", prefix + ".error.type", prefix + ".error.reason");
  }

  /** {@code outcomes} has one element for each valid item. */
  private static void writeResponse(
      JsonGenerator generator,
      List<BulkItem> items,
      List<WriteOutcome> outcomes,
      RefreshPolicy refresh,
      long tookMillis)
      throws IOException {
    generator.writeStartObject();
    generator.writeNumberField("took", tookMillis);
    generator.writeBooleanField("errors", hasFailure(items, outcomes));
    generator.writeArrayFieldStart("items");
    Iterator<WriteOutcome> remainingOutcomes = outcomes.iterator();
    for (BulkItem item : items) {
      WriteSpec spec = item.spec();
      WriteOutcome outcome =
          item.failure() == null
              ? remainingOutcomes.next()
              : new WriteOutcome(
                  Objects.requireNonNullElse(spec.index, ""),
                  spec.id,
                  new WriteResult.Failed(item.failure()));
      generator.writeStartObject();
      generator.writeObjectFieldStart(spec.operation);
      switch (outcome.result()) {
        case WriteResult.Success success ->
            WriteResponses.writeSuccess(generator, outcome, success, refresh);
        case WriteResult.Failed(Failure failure) -> {
          generator.writeStringField("_index", outcome.index());
          generator.writeStringField("_id", outcome.id());
          generator.writeFieldName("error");
          FailureWriter.writeFailure(
              generator,
              failure.status() == 400
                  ? failure.withDetail("line", Integer.toString(item.lineNumber()))
                  : failure);
        }
      }
      generator.writeNumberField("status", WriteResponses.getStatus(outcome.result()));
      generator.writeEndObject();
      generator.writeEndObject();
    }
    generator.writeEndArray();
    generator.writeEndObject();
  }
}
