package wulan.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;

/** Serves the single-document writes: {@code _doc}, {@code _create} and {@code _update}. */
final class WriteHandler implements RestHandler {
  private final DocumentCoordinator coordinator;
  private final String operation;
  private final List<String> parameterNames;

  /** {@code operation} is {@code index}, {@code create}, {@code update} or {@code delete}. */
  WriteHandler(DocumentCoordinator coordinator, String operation) {
    this.coordinator = coordinator;
    this.operation = operation;
    List<String> names =
        new ArrayList<>(
            List.of("routing", "version", "version_type", "if_seq_no", "if_primary_term"));
    names.addAll(
        switch (operation) {
          case "delete" -> List.of();
          case "update" -> List.of("require_alias", "retry_on_conflict");
          default -> List.of("require_alias", "op_type", "pipeline");
        });
    parameterNames = List.copyOf(names);
  }

  @Override
  public Action prepareAction(RestRequest request) {
    WriteSpec spec = new WriteSpec(operation);
    spec.index = request.getString("index");
    coordinator.precheckWrites(request.getRequiredString("index"), 1, 0);
    spec.id = request.getString("id");
    spec.readParameters(request, parameterNames);
    if (operation.equals("update")) {
      spec.sourceFilter = SourceParameters.parseSourceFilter(request);
      spec.docAsUpsert = request.getBoolean("doc_as_upsert", false);
    }
    byte[] body =
        operation.equals("delete") ? new byte[0] : BulkParser.stripByteOrderMark(request.getBody());
    if (body.length == 0 && !operation.equals("delete") && !operation.equals("update")) {
      throw new WulanException(400, "parse_exception", "request body is required");
    }
    List<DocumentWrite> writes = List.of(spec.toWrite(body));
    WriteOptions options = WriteParameters.parseRemainingOptions(request);
    return callback ->
        coordinator.writeDocuments(
            writes,
            options,
            request.getAuthorizer(),
            callback.onResult(
                outcomes ->
                    callback.onSuccess(createResponse(outcomes.getFirst(), options, spec))));
  }

  private static RestResponse createResponse(
      WriteOutcome outcome, WriteOptions options, WriteSpec spec) {
    return switch (outcome.result()) {
      case WriteResult.Failed(Failure failure) -> RestResponse.ofFailure(failure);
      case WriteResult.Success success ->
          new RestResponse.JsonBody(
              WriteResponses.getStatus(success),
              generator -> {
                generator.writeStartObject();
                WriteResponses.writeSuccess(generator, outcome, success, options.refresh());
                generator.writeEndObject();
              },
              0,
              WriteResponses.getStatus(success) == 201
                  ? formatLocation(outcome, spec.routing)
                  : null);
    };
  }

  private static String formatLocation(WriteOutcome outcome, @Nullable String routing) {
    return "/"
        + encodeComponent(outcome.index())
        + "/_doc/"
        + encodeComponent(requireNonNull(outcome.id()))
        + (routing == null ? "" : "?routing=" + encodeComponent(routing));
  }

  private static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
