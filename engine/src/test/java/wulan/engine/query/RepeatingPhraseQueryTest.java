package wulan.engine.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;

class RepeatingPhraseQueryTest {
  private static final int DOCUMENT_COUNT = 60;
  private static final List<String> WORDS = List.of("hp", "telepon", "genggam", "baru");
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": 1, "analysis": {
         "filter": {"slang": {"type": "synonym", "synonyms": ["hp, telepon genggam"]}},
         "analyzer": {"slang": {"tokenizer": "standard", "filter": ["slang"]}}}},
       "mappings": {"properties": {"id": {"type": "keyword"},
         "title": {"type": "text", "analyzer": "slang"}}}}
      """;

  private final Random random = new Random(1);

  @Test
  void hitsAndScoresDoNotDependOnTheOrderOfDocuments(@TempDir Path first, @TempDir Path second)
      throws IOException {
    List<ObjectNode> documents = new ArrayList<>();
    for (int i = 0; i < DOCUMENT_COUNT; i++) {
      documents.add(
          Json.createObject().put("id", "d" + i).put("title", createText(2 + random.nextInt(5))));
    }
    // Only in the last document do the first occurrences of two terms share a position.
    documents.addFirst(
        Json.createObject().put("id", "first").put("title", "genggam telepon baru hp"));
    documents.addLast(Json.createObject().put("id", "last").put("title", "hp baru"));
    try (LocalIndices forward = createIndex(first, DEFINITION, documents);
        LocalIndices backward = createIndex(second, DEFINITION, documents.reversed())) {
      for (int round = 0; round < 100; round++) {
        JsonNode search =
            Json.parseJson(
                """
                {"size": 100, "query": {"%s": {"title": {"query": "%s", "slop": %d}}}}
                """
                    .formatted(
                        round % 2 == 0 ? "match_phrase" : "match_phrase_prefix",
                        createText(4 + random.nextInt(2)),
                        1 + random.nextInt(3)));
        Map<String, Float> expectedScores = getScores(forward.runSearch(search, false));

        assertThat(getScores(backward.runSearch(search, false)))
            .as("%s", search)
            .isEqualTo(expectedScores);
      }
    }
  }

  @Test
  void takesNoDuplicateAtOnePositionForARepetition(@TempDir Path directory) throws IOException {
    String definition =
        DEFINITION
            .replace("[\"slang\"]", "[\"keyword_repeat\"]")
            .replace(
                "\"analyzer\": \"slang\"",
                "\"analyzer\": \"slang\", \"search_analyzer\": \"standard\"");
    List<ObjectNode> documents =
        List.of(
            Json.createObject().put("id", "once").put("title", "hp baru"),
            Json.createObject().put("id", "twice").put("title", "hp baru hp"));
    JsonNode search =
        Json.parseJson(
            "{\"query\": {\"match_phrase\": {\"title\": {\"query\": \"hp hp\", \"slop\": 1}}}}");
    try (LocalIndices indices = createIndex(directory, definition, documents)) {
      assertThat(getScores(indices.runSearch(search, false))).containsOnlyKeys("twice");
    }
  }

  @Test
  @ExpectedToFail(
      value = "Lucene misses a sloppy match if a prefix also stands for another term.",
      withExceptions = AssertionError.class)
  void findsASloppyMatchWhosePrefixRepeatsATerm(@TempDir Path directory) throws IOException {
    String definition =
        """
        {"settings": {"number_of_shards": 1, "analysis": {
           "filter": {"slang": {"type": "synonym_graph", "synonyms": ["f, ab", "f, a"]},
                      "stops": {"type": "stop", "stopwords": ["f"]}},
           "analyzer": {
             "indexing": {"tokenizer": "standard", "filter": ["slang", "stops", "flatten_graph"]},
             "searching": {"tokenizer": "standard", "filter": ["slang", "stops"]}}}},
         "mappings": {"properties": {"id": {"type": "keyword"},
           "title": {"type": "text", "analyzer": "indexing", "search_analyzer": "searching"}}}}
        """;
    List<ObjectNode> documents =
        List.of(Json.createObject().put("id", "1").put("title", "b c d f"));
    JsonNode search =
        Json.parseJson(
            "{\"query\": {\"match_phrase_prefix\": {\"title\": {\"query\": \"f b ab a\", \"slop\": 2}}}}");
    try (LocalIndices indices = createIndex(directory, definition, documents)) {
      assertThat(getScores(indices.runSearch(search, false))).containsOnlyKeys("1");
    }
  }

  @Test
  void hasTheScoresOfLuceneWithoutSharedPositions() throws IOException {
    var config = new IndexWriterConfig(new WhitespaceAnalyzer());
    try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
      for (int i = 0; i < DOCUMENT_COUNT; i++) {
        writer.addDocument(
            List.of(new TextField("title", createText(1 + random.nextInt(20)), Field.Store.NO)));
      }
      try (DirectoryReader reader = DirectoryReader.open(writer)) {
        IndexSearcher searcher = new IndexSearcher(reader);
        int hitCount = 0;
        for (int round = 0; round < 500; round++) {
          if (createPhrase() instanceof RepeatingPhraseQuery query) {
            List<String> expectedHits = listHits(searcher, query.getQuery());

            assertThat(listHits(searcher, query)).as("%s", query).isEqualTo(expectedHits);
            hitCount += expectedHits.size();
          }
        }
        assertThat(hitCount).isGreaterThan(100);
      }
    }
  }

  /** Returns a phrase that can have gaps, and alternatives at a position. */
  private Query createPhrase() {
    NavigableMap<Integer, List<Term>> termsByPosition = new TreeMap<>();
    for (int position : random.ints(7, 0, 7).toArray()) {
      termsByPosition.put(
          position,
          Stream.of(createText(random.nextInt(8) == 0 ? 2 : 1).split(" "))
              .distinct()
              .map(word -> new Term("title", word))
              .toList());
    }
    return Phrases.createMultiPhraseQuery(termsByPosition, 1 + random.nextInt(6));
  }

  private String createText(int wordCount) {
    return random
        .ints(wordCount, 0, WORDS.size())
        .mapToObj(WORDS::get)
        .collect(Collectors.joining(" "));
  }

  private static List<String> listHits(IndexSearcher searcher, Query query) throws IOException {
    return Stream.of(searcher.search(query, DOCUMENT_COUNT).scoreDocs)
        .map(hit -> hit.doc + ": " + hit.score)
        .toList();
  }

  private static LocalIndices createIndex(
      Path directory, String definition, List<ObjectNode> documents) throws IOException {
    return new LocalIndices(
        directory,
        List.of(
            new Scenario.Index("listings", (ObjectNode) Json.parseJson(definition), documents)));
  }

  private static Map<String, Float> getScores(JsonNode response) {
    assertThat(response.has("error")).as("%s", response).isFalse();
    Map<String, Float> scoresById = new TreeMap<>();
    for (JsonNode hit : response.at("/hits/hits")) {
      scoresById.put(hit.get("_id").asText(), hit.get("_score").floatValue());
    }
    return scoresById;
  }
}
