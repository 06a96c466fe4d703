package wulan.rest.document;

import static java.util.Objects.requireNonNull;

import java.util.List;
import wulan.api.document.SourceFilter;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.document.StoredFieldExtractor;
import wulan.engineapi.store.StoredDocument;
import wulan.rest.http.RawJson;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;

/**
 * Serves {@code GET} and {@code HEAD} of {@code _doc}, or of {@code _source} if {@code sourceOnly}.
 */
record GetHandler(DocumentReader reader, StoredFieldExtractor extractor, boolean sourceOnly)
    implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    SourceFilter sourceFilter = SourceParameters.parseSourceFilter(request);
    if (sourceOnly && sourceFilter != null && !sourceFilter.enabled()) {
      throw WulanException.createValidationError("fetching source can not be disabled");
    }
    checkVersionType(request.getString("version_type", "internal"));
    GetSpec get =
        GetSpec.createSpec(
            request.getRequiredString("index"),
            request.getRequiredString("id"),
            request.getString("routing"),
            sourceFilter,
            sourceOnly ? List.of() : request.getList("stored_fields"),
            request.getLong("version", WriteSpec.UNSET_VERSION));
    return reader.prepareReads(
        request, List.of(get), outcomes -> createResponse(get, outcomes.getFirst()));
  }

  /** A read compares versions for equality under every version type. */
  static void checkVersionType(String versionType) {
    WriteSpec.parseChoice(
        "version_type", versionType, "internal", "external", "external_gt", "external_gte");
  }

  private RestResponse createResponse(GetSpec get, ReadOutcome outcome) {
    Failure failure = get.findFailure(outcome);
    StoredDocument document = outcome.document();
    if (failure != null) {
      return RestResponse.ofFailure(failure);
    }
    if (!sourceOnly) {
      return RestResponse.ofJson(
          document == null ? 404 : 200,
          generator -> get.writeOutcome(generator, outcome, extractor));
    }
    if (document == null) {
      return RestResponse.ofFailure(
          new Failure(
              404,
              "resource_not_found_exception",
              "Document not found [" + get.getIndexName(outcome) + "]/[" + get.read().id() + "]"));
    }
    return RestResponse.ofJson(
        200,
        generator ->
            RawJson.writeValue(
                generator, get.selectSource(requireNonNull(outcome.index()), document)));
  }
}
