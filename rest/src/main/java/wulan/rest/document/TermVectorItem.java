package wulan.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.engineapi.document.TermVectorAnalyzer.Occurrence;
import wulan.engineapi.document.TermVectorAnalyzer.TermVector;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ScoreStatistics.FieldCounts;
import wulan.engineapi.search.ScoreStatistics.TermCounts;
import wulan.rest.http.FailureWriter;
import wulan.runtime.Failure;
import wulan.state.index.IndexMetadata;

/** The response for one {@link TermVectorSpec}, as it is filled in. One thread at a time. */
final class TermVectorItem {
  final TermVectorSpec spec;
  @Nullable IndexMetadata index;
  @Nullable Failure failure;

  /** Null if the document is missing. */
  byte @Nullable [] source;

  /** Selects the shard of the statistics; null for all shards. */
  @Nullable String routing;

  long version;
  SortedMap<String, TermVector> vectors = new TreeMap<>();
  private final ScoreStatistics statistics = new ScoreStatistics(new HashMap<>(), new HashMap<>());

  TermVectorItem(TermVectorSpec spec) {
    this.spec = spec;
    source = spec.artificialSource();
  }

  long sumTermLengths() {
    return vectors.values().stream()
        .flatMap(vector -> vector.terms().keySet().stream())
        .mapToLong(String::length)
        .sum();
  }

  int countTokens() {
    return vectors.values().stream()
        .flatMap(vector -> vector.terms().values().stream())
        .mapToInt(List::size)
        .sum();
  }

  /** Returns queries on the terms whose statistics, or whose field's, the response needs. */
  List<Query> listStatisticsQueries() {
    long countPerField =
        (spec.showsTermStatistics() || spec.filter() != null)
            ? Long.MAX_VALUE
            : spec.showsFieldStatistics() ? 1 : 0;
    List<Query> queries = new ArrayList<>();
    vectors.forEach(
        (field, vector) ->
            vector.terms().keySet().stream()
                .limit(countPerField)
                .forEach(term -> queries.add(createScoringQuery(field, vector, term))));
    return queries;
  }

  /** A {@code term} query on a keyword has a constant score, and so needs no statistics. */
  private static Query createScoringQuery(String field, TermVector vector, String term) {
    return vector.isKeyword()
        ? new Query.Wildcard(field, term.replaceAll("[*?\\\\]", "\\\\$0"), false, "scoring_boolean")
        : new Query.Term(field, term, false);
  }

  /** Adds the statistics of further terms of the same shards. */
  void addStatistics(ScoreStatistics part) {
    statistics.fields().putAll(part.fields());
    statistics.terms().putAll(part.terms());
  }

  void writeItem(JsonGenerator generator, long tookMillis) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("_index", index == null ? spec.get().read().index() : index.name());
    if (spec.artificialSource() == null) {
      generator.writeStringField("_id", spec.get().read().id());
    }
    if (failure != null) {
      FailureWriter.writeErrorField(generator, failure);
    } else {
      generator.writeNumberField("_version", version);
      generator.writeBooleanField("found", source != null);
      generator.writeNumberField("took", tookMillis);
    }
    if (failure == null && source != null) {
      generator.writeObjectFieldStart("term_vectors");
      for (Map.Entry<String, TermVector> vector : vectors.entrySet()) {
        writeVector(generator, vector.getKey(), vector.getValue());
      }
      generator.writeEndObject();
    }
    generator.writeEndObject();
  }

  private void writeVector(JsonGenerator generator, String field, TermVector vector)
      throws IOException {
    FieldCounts fieldCounts = statistics.fields().getOrDefault(field, new FieldCounts(0, 0, 0, 0));
    generator.writeObjectFieldStart(field);
    if (spec.showsFieldStatistics()) {
      generator.writeObjectFieldStart("field_statistics");
      generator.writeNumberField("sum_doc_freq", fieldCounts.sumDocFreq());
      generator.writeNumberField("doc_count", fieldCounts.docCount());
      generator.writeNumberField("sum_ttf", fieldCounts.sumTotalTermFreq());
      generator.writeEndObject();
    }
    TermVectorSpec.TermFilter filter = spec.filter();
    Map<String, Float> scores =
        filter == null ? null : selectTerms(filter, field, vector, fieldCounts);
    generator.writeObjectFieldStart("terms");
    for (Map.Entry<String, List<Occurrence>> term : vector.terms().entrySet()) {
      if (scores != null && !scores.containsKey(term.getKey())) {
        continue;
      }
      generator.writeObjectFieldStart(term.getKey());
      TermCounts counts = getCounts(field, term.getKey());
      if (spec.showsTermStatistics() && counts.docFreq() > 0) {
        generator.writeNumberField("doc_freq", counts.docFreq());
        generator.writeNumberField("ttf", counts.totalTermFreq());
      }
      generator.writeNumberField("term_freq", term.getValue().size());
      writeOccurrences(generator, vector.vectorOption(), term.getValue());
      if (scores != null) {
        generator.writeNumberField("score", scores.getOrDefault(term.getKey(), 0f));
      }
      generator.writeEndObject();
    }
    generator.writeEndObject();
    generator.writeEndObject();
  }

  /** A stored document shows only what its field's {@code term_vector} would store. */
  private void writeOccurrences(
      JsonGenerator generator, String vectorOption, List<Occurrence> occurrences)
      throws IOException {
    boolean showsAll = spec.artificialSource() != null || vectorOption.equals("no");
    boolean showsPositions =
        spec.showsPositions() && (showsAll || vectorOption.contains("positions"));
    boolean showsOffsets = spec.showsOffsets() && (showsAll || vectorOption.contains("offsets"));
    if (!showsPositions && !showsOffsets) {
      return;
    }
    generator.writeArrayFieldStart("tokens");
    for (Occurrence occurrence : occurrences) {
      generator.writeStartObject();
      if (showsPositions) {
        generator.writeNumberField("position", occurrence.position());
      }
      if (showsOffsets) {
        generator.writeNumberField("start_offset", occurrence.startOffset());
        generator.writeNumberField("end_offset", occurrence.endOffset());
      }
      generator.writeEndObject();
    }
    generator.writeEndArray();
  }

  /** Returns the tf-idf of each term that {@code filter} keeps. */
  private Map<String, Float> selectTerms(
      TermVectorSpec.TermFilter filter, String field, TermVector vector, FieldCounts fieldCounts) {
    List<Map.Entry<String, Float>> accepted = new ArrayList<>();
    vector
        .terms()
        .forEach(
            (term, occurrences) -> {
              long docCount = getCounts(field, term).docFreq();
              if (docCount > 0 && filter.acceptsTerm(term, occurrences.size(), docCount)) {
                double rarity = Math.log((fieldCounts.docCount() + 1.0) / (docCount + 1.0)) + 1;
                accepted.add(Map.entry(term, occurrences.size() * (float) rarity));
              }
            });
    Map<String, Float> scores = new HashMap<>();
    accepted.stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(filter.maxTermCount())
        .forEach(entry -> scores.put(entry.getKey(), entry.getValue()));
    return scores;
  }

  private TermCounts getCounts(String field, String term) {
    byte[] bytes = term.getBytes(UTF_8);
    return Objects.requireNonNullElse(
        statistics.findCounts(
            ScoreStatistics.FieldTerm.createTerm(field, bytes, 0, bytes.length), null),
        new TermCounts(0, 0));
  }
}
