package wulan.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Collapse;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.rest.http.RawJson;

/** Writes hits in OpenSearch's JSON format. */
public final class HitsWriter {
  private static final String INNER_HITS = "inner_hits";

  // The names that each hit repeats are encoded once.
  private static final SerializedString INDEX = new SerializedString("_index");
  private static final SerializedString ID = new SerializedString("_id");
  private static final SerializedString SCORE = new SerializedString("_score");
  private static final SerializedString MAX_SCORE = new SerializedString("max_score");
  private static final SerializedString SOURCE = new SerializedString("_source");
  private static final SerializedString SORT = new SerializedString("sort");

  private HitsWriter() {}

  /**
   * Writes the field {@code hits} of {@code top_hits} or {@code inner_hits}, with an exact total.
   */
  public static void writeHits(
      JsonGenerator generator, Hits hits, HitsRequest request, boolean totalAsInteger)
      throws IOException {
    writeHits(generator, hits, request, SearchBody.COUNT_ALL, totalAsInteger, null, List.of());
  }

  /** Writes the field {@code hits} of a search response. */
  static void writeHits(JsonGenerator generator, SearchResponse response, boolean totalAsInteger)
      throws IOException {
    SearchBody body = response.body();
    writeHits(
        generator,
        response.hits(),
        body.hits(),
        body.totalHitsLimit(),
        totalAsInteger,
        body.collapse(),
        response.innerHits());
  }

  private static void writeHits(
      JsonGenerator generator,
      Hits hits,
      HitsRequest request,
      int totalLimit,
      boolean totalAsInteger,
      @Nullable Collapse collapse,
      List<Map<String, Hits>> innerHits)
      throws IOException {
    generator.writeObjectFieldStart("hits");
    long total =
        Math.min(
            hits.totalCount(), totalLimit == SearchBody.COUNT_ALL ? Long.MAX_VALUE : totalLimit);
    if (totalAsInteger) {
      generator.writeNumberField("total", total);
    } else if (totalLimit != SearchBody.COUNT_NONE) {
      generator.writeObjectFieldStart("total");
      generator.writeNumberField("value", total);
      generator.writeStringField("relation", total == hits.totalCount() ? "eq" : "gte");
      generator.writeEndObject();
    }
    writeScore(generator, MAX_SCORE, hits.maxScore());
    generator.writeArrayFieldStart("hits");
    for (int i = 0; i < hits.hits().size(); i++) {
      generator.writeStartObject();
      writeHitFields(generator, hits.hits().get(i), request.fetch());
      JsonNode extras = requireNonNull(hits.hits().get(i).content()).extras();
      JsonNode nestedHits = extras == null ? null : extras.get(INNER_HITS);
      if (nestedHits != null || !innerHits.isEmpty()) {
        generator.writeObjectFieldStart(INNER_HITS);
        if (nestedHits != null) {
          writeNestedHits(generator, nestedHits, totalAsInteger);
        }
        for (Map.Entry<String, Hits> entry :
            innerHits.isEmpty() ? Map.<String, Hits>of().entrySet() : innerHits.get(i).entrySet()) {
          generator.writeObjectFieldStart(entry.getKey());
          writeHits(
              generator,
              entry.getValue(),
              requireNonNull(requireNonNull(collapse).innerHits().get(entry.getKey())),
              totalAsInteger);
          generator.writeEndObject();
        }
        generator.writeEndObject();
      }
      generator.writeEndObject();
    }
    generator.writeEndArray();
    generator.writeEndObject();
  }

  private static void writeHitFields(JsonGenerator generator, Hit hit, FetchOptions options)
      throws IOException {
    HitContent content = requireNonNull(hit.content());
    generator.writeFieldName(INDEX);
    generator.writeString(content.index());
    if (options.includeId()) {
      generator.writeFieldName(ID);
      generator.writeString(content.id());
    }
    if (options.includeVersion()) {
      generator.writeNumberField("_version", content.version());
    }
    if (options.includeSeqNo() && (content.extras() == null || !content.extras().has("_nested"))) {
      generator.writeNumberField("_seq_no", hit.seqNo());
      generator.writeNumberField("_primary_term", content.primaryTerm());
    }
    writeScore(generator, SCORE, hit.score());
    if (options.includeId() && content.routing() != null) {
      generator.writeStringField("_routing", content.routing());
    }
    if (content.source() != null) {
      generator.writeFieldName(SOURCE);
      RawJson.writeValue(generator, content.source());
    }
    JsonNode extras = content.extras();
    if (extras != null) {
      for (Map.Entry<String, JsonNode> extra : extras.properties()) {
        if (!extra.getKey().equals(INNER_HITS)) {
          generator.writeFieldName(extra.getKey());
          generator.writeTree(extra.getValue());
        }
      }
    }
    if (!hit.sortValues().isEmpty() && (extras == null || !extras.has("sort"))) {
      generator.writeFieldName(SORT);
      generator.writeStartArray();
      for (Object value : hit.sortValues()) {
        switch (value) {
          case null -> generator.writeNull();
          case Long number -> generator.writeNumber(number);
          // JavaScript and Go would return -0.0 as an integer 0, which ranks after it.
          case Float number when number.equals(-0.0f) -> generator.writeString("-0.0");
          case Double number when number.equals(-0.0) -> generator.writeString("-0.0");
          case Float number -> generator.writeNumber(number);
          case Double number -> generator.writeNumber(number);
          default -> generator.writeString(value.toString());
        }
      }
      generator.writeEndArray();
    }
  }

  /** Writes the fields of {@code nestedHits}: the {@code inner_hits} of nested queries by name. */
  private static void writeNestedHits(
      JsonGenerator generator, JsonNode nestedHits, boolean totalAsInteger) throws IOException {
    for (Map.Entry<String, JsonNode> entry :
        (totalAsInteger ? flattenTotals(nestedHits.deepCopy()) : nestedHits).properties()) {
      generator.writeFieldName(entry.getKey());
      generator.writeTree(entry.getValue());
    }
  }

  private static JsonNode flattenTotals(JsonNode nestedHits) {
    for (JsonNode named : nestedHits) {
      ObjectNode hits = named.withObjectProperty("hits");
      hits.set("total", hits.at("/total/value"));
      hits.path("hits").forEach(hit -> flattenTotals(hit.path(INNER_HITS)));
    }
    return nestedHits;
  }

  private static void writeScore(JsonGenerator generator, SerializedString name, float score)
      throws IOException {
    generator.writeFieldName(name);
    if (Float.isNaN(score)) {
      generator.writeNull();
    } else {
      generator.writeNumber(score);
    }
  }
}
