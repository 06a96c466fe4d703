package wulan.rest.document;

import java.util.List;
import java.util.function.Function;
import wulan.api.document.DocumentRead;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.document.RefreshedReader;
import wulan.coordinator.search.routing.Preference;
import wulan.engineapi.store.StoredDocument;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;

/**
 * Executes gets as their {@code realtime}, {@code refresh} and {@code preference} parameters ask.
 */
record DocumentReader(DocumentCoordinator coordinator, RefreshedReader refreshedReader) {
  /** Reads the parameters, and returns the action that passes the outcomes to {@code responder}. */
  RestHandler.Action prepareReads(
      RestRequest request,
      List<GetSpec> gets,
      Function<List<ReadOutcome>, RestResponse> responder) {
    List<DocumentRead> reads = gets.stream().map(GetSpec::read).toList();
    boolean refresh = request.getBoolean("refresh", false);
    boolean realtime = request.getBoolean("realtime", true);
    // A realtime get has one right answer, which only the primary can give, whatever the
    // preference.
    Preference preference = Preference.parsePreference(request.getString("preference"));
    return callback -> {
      Callback<List<ReadOutcome>> respond =
          callback.onResult(
              outcomes ->
                  callback.onSuccess(
                      responder
                          .apply(outcomes)
                          .withAdmittedBytes(
                              outcomes.stream()
                                  .mapToLong(
                                      outcome ->
                                          StoredDocument.countSourceBytes(outcome.document()))
                                  .sum())));
      Runnable readDocuments =
          realtime
              ? () -> coordinator.readDocuments(reads, respond)
              : () -> refreshedReader.readDocuments(reads, preference, respond);
      if (refresh) {
        coordinator.refreshShards(reads, callback.onResult(_ -> readDocuments.run()));
      } else {
        readDocuments.run();
      }
    };
  }
}
