package wulan.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import wulan.api.search.SearchProfile;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.rest.aggregation.AggregationWriter;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.FilterPath;
import wulan.rest.http.PartialFailure;
import wulan.rest.http.ResponseStream;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;

/**
 * Writes search responses in OpenSearch's JSON format.
 *
 * @param hidesFailures whether {@code filter_path} removes the count of failed shards
 */
record SearchResponseWriter(boolean typedKeys, boolean totalAsInteger, boolean hidesFailures) {
  /** Reads the format parameters; {@code parentPath} leads to a search response in the body. */
  static SearchResponseWriter parseParameters(RestRequest request, String... parentPath) {
    String filterPath = request.getString("filter_path");
    boolean hidesFailures =
        filterPath != null
            && !FilterPath.parseFilter(filterPath)
                .includesPath(
                    Stream.concat(Arrays.stream(parentPath), Stream.of("_shards", "failed"))
                        .toArray(String[]::new));
    return new SearchResponseWriter(
        request.getBoolean("typed_keys", false),
        request.getBoolean("rest_total_hits_as_int", false),
        hidesFailures);
  }

  Callback<SearchResponse> toCallback(Callback<RestResponse> callback, String contextIdName) {
    return callback.onResult(
        response ->
            callback.onSuccess(
                RestResponse.ofJson(
                        200,
                        generator -> {
                          generator.writeStartObject();
                          writeFields(generator, response, contextIdName);
                          generator.writeEndObject();
                        })
                    .withAdmittedBytes(response.estimateContentBytes())
                    .withPartialFailure(describeFailures(response))));
  }

  static PartialFailure describeFailures(SearchResponse response) {
    return response.failures().isEmpty() ? PartialFailure.NONE : PartialFailure.PARTIAL_SEARCH;
  }

  void writeFields(JsonGenerator generator, SearchResponse response, String contextIdName)
      throws IOException {
    if (response.contextId() != null) {
      generator.writeStringField(contextIdName, response.contextId());
    }
    if (response.nextCursor() != null) {
      generator.writeStringField("next_cursor", response.nextCursor());
    }
    generator.writeNumberField("took", response.tookMillis());
    generator.writeBooleanField("timed_out", response.timedOut());
    writeTermination(generator, response);
    writeShards(generator, response.shardCount(), response.failures());
    HitsWriter.writeHits(generator, response, totalAsInteger);
    if (!response.aggregations().isEmpty()) {
      ResponseStream.enforceSizeLimit(generator);
    }
    AggregationWriter.writeAggregations(
        generator,
        response.body().aggregations(),
        response.aggregations(),
        typedKeys,
        totalAsInteger);
    SuggestionWriter.writeSuggestions(
        generator, response.body().suggesters(), response.suggestions(), typedKeys);
    SearchProfile profile = response.profile();
    if (profile != null) {
      ProfileWriter.writeProfile(generator, profile);
    }
  }

  static void writeTermination(JsonGenerator generator, SearchResponse response)
      throws IOException {
    if (response.body().terminateAfter() > 0) {
      generator.writeBooleanField("terminated_early", response.terminatedEarly());
    }
  }

  static void writeShards(JsonGenerator generator, int shardCount, List<ShardFailure> failures)
      throws IOException {
    generator.writeObjectFieldStart("_shards");
    generator.writeNumberField("total", shardCount);
    generator.writeNumberField("successful", shardCount - failures.size());
    generator.writeNumberField("skipped", 0);
    generator.writeNumberField("failed", failures.size());
    if (!failures.isEmpty()) {
      generator.writeArrayFieldStart("failures");
      for (ShardFailure failure : failures) {
        generator.writeStartObject();
        generator.writeNumberField("shard", failure.shard());
        generator.writeStringField("index", failure.index());
        generator.writeStringField("node", Objects.toString(failure.nodeId(), null));
        // The failure is that of all copies, but opensearch-java 3.5 requires this field.
        generator.writeBooleanField("primary", false);
        generator.writeFieldName("reason");
        FailureWriter.writeFailure(generator, failure.reason());
        generator.writeEndObject();
      }
      generator.writeEndArray();
    }
    generator.writeEndObject();
  }
}
