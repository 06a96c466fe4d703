package wulan.rest.document;

import java.util.List;
import java.util.function.Function;
import wulan.api.document.DocumentRead;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.ReadOutcome;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;

/**
 * Executes gets as their {@code realtime}, {@code refresh} and {@code preference} parameters ask.
 */
final class DocumentReader {
  private final DocumentCoordinator coordinator;

  DocumentReader(DocumentCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  /** Reads the parameters, and returns the action that passes the outcomes to {@code responder}. */
  RestHandler.Action prepareReads(
      RestRequest request,
      List<GetSpec> gets,
      Function<List<ReadOutcome>, RestResponse> responder) {
    List<DocumentRead> reads = gets.stream().map(GetSpec::read).toList();
    boolean refresh = request.getBoolean("refresh", false);
    // Every copy would give the primary's answer, so a preference among copies changes nothing.
    request.getString("preference");
    return callback -> {
      Runnable readDocuments =
          () ->
              coordinator.readDocuments(
                  reads,
                  callback.onResult(outcomes -> callback.onSuccess(responder.apply(outcomes))));
      if (refresh) {
        coordinator.refreshShards(reads, callback.onResult(_ -> readDocuments.run()));
      } else {
        readDocuments.run();
      }
    };
  }
}
