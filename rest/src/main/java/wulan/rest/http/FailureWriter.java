package wulan.rest.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import wulan.coordinator.search.SearchFailures;
import wulan.runtime.Failure;
import wulan.runtime.Json;

/** Writes failures in OpenSearch's JSON format. */
public final class FailureWriter {
  /** A failure can quote a string of the request several times. */
  private static final int MAX_TEXT_LENGTH = 32_768;

  private FailureWriter() {}

  /** Writes {@code {"error": {"root_cause": [...], ...}, "status": N}}. */
  public static void writeErrorResponse(JsonGenerator generator, Failure failure)
      throws IOException {
    generator.writeStartObject();
    writeErrorField(generator, failure);
    generator.writeNumberField("status", failure.status());
    generator.writeEndObject();
  }

  /** Writes the member {@code "error": {"root_cause": [...], ...}}. */
  public static void writeErrorField(JsonGenerator generator, Failure failure) throws IOException {
    Failure rootCause = failure;
    if (failure.type().equals("search_phase_execution_exception") && failure.cause() != null) {
      rootCause = failure.cause();
    }
    generator.writeObjectFieldStart("error");
    generator.writeArrayFieldStart("root_cause");
    writeFailure(
        generator,
        new Failure(
            rootCause.status(), rootCause.type(), rootCause.reason(), rootCause.details(), null));
    generator.writeEndArray();
    writeFields(generator, failure);
    generator.writeEndObject();
  }

  /** Writes {@code {"type": ..., "reason": ..., "caused_by": ...}}, as in a bulk item. */
  public static void writeFailure(JsonGenerator generator, Failure failure) throws IOException {
    generator.writeStartObject();
    writeFields(generator, failure);
    generator.writeEndObject();
  }

  /** Returns what {@link #writeFailure} writes. */
  public static JsonNode toJson(Failure failure) {
    try (TokenBuffer buffer = new TokenBuffer(Json.MAPPER, false)) {
      writeFailure(buffer, failure);
      return Json.MAPPER.readTree(buffer.asParser());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void writeFields(JsonGenerator generator, Failure original) throws IOException {
    Failure failure = original.truncateTexts(MAX_TEXT_LENGTH);
    generator.writeStringField("type", failure.type());
    generator.writeStringField("reason", failure.reason());
    Map<String, Integer> shardCounts = new LinkedHashMap<>();
    for (Map.Entry<String, String> detail : failure.details().entrySet()) {
      if (detail.getKey().startsWith(SearchFailures.SHARD_COUNT_PREFIX)) {
        shardCounts.put(
            detail.getKey().substring(SearchFailures.SHARD_COUNT_PREFIX.length()),
            Integer.parseInt(detail.getValue()));
      } else {
        generator.writeStringField(detail.getKey(), detail.getValue());
      }
    }
    // The counts are inside the error, because the high-level REST client refuses a field beside
    // it.
    if (!shardCounts.isEmpty()) {
      generator.writeObjectFieldStart("_shards");
      for (Map.Entry<String, Integer> count : shardCounts.entrySet()) {
        generator.writeNumberField(count.getKey(), count.getValue());
      }
      generator.writeEndObject();
    }
    // The high-level REST client cannot print a failure that has only one of the two.
    if (failure.details().containsKey("index") && !failure.details().containsKey("index_uuid")) {
      generator.writeStringField("index_uuid", "_na_");
    }
    if (failure.cause() != null) {
      generator.writeFieldName("caused_by");
      writeFailure(generator, failure.cause());
    }
  }
}
