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
    ReadOptions options = ReadOptions.parseOptions(request);
    return callback ->
        readDocuments(
            gets,
            options,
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
                                    .sum()))));
  }

  /**
   * A realtime get has one right answer, which only the primary can give, whatever the preference.
   */
  record ReadOptions(boolean refresh, boolean realtime, Preference preference) {
    static ReadOptions parseOptions(RestRequest request) {
      return new ReadOptions(
          request.getBoolean("refresh", false),
          request.getBoolean("realtime", true),
          Preference.parsePreference(request.getString("preference")));
    }
  }

  void readDocuments(
      List<GetSpec> gets, ReadOptions options, Callback<List<ReadOutcome>> callback) {
    List<DocumentRead> reads = gets.stream().map(GetSpec::read).toList();
    Runnable read =
        options.realtime
            ? () -> coordinator.readDocuments(reads, callback)
            : () -> refreshedReader.readDocuments(reads, options.preference, callback);
    if (options.refresh) {
      coordinator.refreshShards(reads, callback.onResult(_ -> read.run()));
    } else {
      read.run();
    }
  }
}
