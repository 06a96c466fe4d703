package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.aggregation.AggregationResult;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.format.StoredIndex;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.TestIndices;
import wulan.engineapi.search.PartialResult;

class GroupExecutorTest {
  private SearchedShard shard;

  @BeforeEach
  void createShard(@TempDir Path directory) throws IOException {
    shard =
        new SearchedShard(
            directory,
            """
            {"kind": {"type": "keyword"}, "title": {"type": "text"}, "price": {"type": "long"},
             "weight": {"type": "float", "doc_values": false}, "host": {"type": "ip", "doc_values": false},
             "place": {"type": "geo_point", "doc_values": false}}""");
  }

  @AfterEach
  void closeShard() throws IOException {
    shard.close();
  }

  @Test
  void searchesFieldsWithoutDocValues() throws IOException {
    shard.addDocuments(
        10, n -> "{\"weight\":%d.5,\"host\":\"10.0.0.%d\",\"place\":\"%d,0\"}".formatted(n, n, n));
    for (int round = 0; round < 2; round++) {
      assertThat(findMatches("{'range':{'weight':{'gt':2.5,'lt':5}}}")).containsExactly(3L, 4L);
      assertThat(findMatches("{'terms':{'weight':[1.5,7.5,8]}}")).containsExactly(1L, 7L);
      assertThat(findMatches("{'term':{'host':'10.0.0.8/30'}}")).containsExactly(8L, 9L);
      assertThat(findMatches("{'geo_distance':{'distance':'120km','place':'0,0'}}"))
          .containsExactly(0L, 1L);
      shard.getStore().forceMerge(1);
    }
  }

  @Test
  void failsOnAFunctionOnlyForAMatchOfTheWholeQuery() throws IOException {
    shard.addDocuments(
        4,
        n -> n < 2 ? "{\"title\":\"a b\",\"price\":%d}".formatted(n + 1) : "{\"title\":\"b a\"}");
    String function = "{'function_score':{'field_value_factor':{'field':'price'}}}";
    assertThat(
            findMatches(
                "{'bool':{'must':[%s,{'match_phrase':{'title':'a b'}}]}}".formatted(function)))
        .containsExactly(1L, 0L);
    assertThatThrownBy(() -> findMatches(function)).hasMessageContaining("Missing value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'query':{'match_phrase':{'title':'a b'}}"})
  void evaluatesAFunctionOnlyOnTheMatchesOfItsEnclosingClause(String option) throws IOException {
    shard.addDocuments(3, n -> n == 1 ? "{\"title\":\"a b\",\"price\":5}" : "{\"title\":\"a b\"}");
    String clause =
        "{'bool':{'must':{'function_score':{'field_value_factor':{'field':'price'}%s}},'filter':{'range':{'price':{'gt':0}}}}}";
    assertThat(
            findMatches(
                "{'bool':{'should':[%s,{'match_all':{}}]}}".formatted(clause.formatted(option))))
        .containsExactly(1L, 0L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"price\":0}", "{\"price\":-5}"})
  void failsOnAnInvalidFactorAmongDocumentsThatCannotCompete(String invalidSource)
      throws IOException {
    shard.addDocuments(
        20_000, n -> n == 19_000 ? invalidSource : "{\"price\":%d}".formatted(20_000 - n));
    assertThatThrownBy(
            () ->
                findMatches(
                    "{'function_score':{'field_value_factor':{'field':'price','modifier':'log'}}}"))
        .hasMessageMatching("(?s).*(Missing value|negative scores|invalid score).*");
  }

  @Test
  void leavesVeryManyClausesToLucene() throws IOException {
    shard.addDocuments(50, n -> "{\"title\":\"%s\"}".formatted(listWords(n)));
    assertThat(
            findMatches(
                "{'match':{'title':{'query':'%s','minimum_should_match':48}}}"
                    .formatted(listWords(700))))
        .containsExactly(49L, 48L);
  }

  @Test
  void reordersSegmentsForTheObservedFiltersWithoutChangingAnAnswer() throws IOException {
    shard.addDocuments(4_000, n -> "{\"kind\":\"k%d\",\"price\":%d}".formatted(3 - n % 4, n % 2));
    shard.getStore().forceMerge(1);
    assertThat(getSortFields()).isEmpty();
    Map<String, List<Long>> expectedSeqNos =
        Map.of(
            "{'size':3}", List.of(0L, 1L, 2L),
            "{'size':3,'sort':[{'_doc':'desc'}]}", List.of(3_999L, 3_998L, 3_997L),
            "{'size':3,'sort':['price']}", List.of(0L, 2L, 4L),
            "{'size':3,'sort':['_doc'],'search_after':[6]}", List.of(7L, 8L, 9L),
            "{'size':3,'collapse':{'field':'kind'}}", List.of(0L, 1L, 2L),
            "{'terminate_after':3,'sort':['kind']}", List.of(2L, 1L, 0L));
    checkSearches(expectedSeqNos);
    for (int i = 0; i < 100; i++) {
      findMatches("{'term':{'kind':'k1'}}");
    }
    TestIndices.waitUntil(() -> getSortFields().equals(List.of("kind")));
    checkSearches(expectedSeqNos);
  }

  @Test
  void reordersASegmentWithDeletionsWithoutAWrite() throws IOException {
    shard.addDocuments(1_100, n -> "{\"kind\":\"k%d\"}".formatted(n % 4));
    shard.getStore().forceMerge(1);
    shard.deleteDocument("7");
    // The filters start only once the merge thread has long finished with the forced merge.
    for (int i = 0; i < 20_000; i++) {
      findMatches(i < 5_000 ? "{'match_all':{}}" : "{'term':{'kind':'k1'}}");
    }
    TestIndices.waitUntil(() -> getSortFields().equals(List.of("kind")));
  }

  @Test
  void sumsSquaresWithoutLosingTheSmallOnesAfterALargeOne() throws IOException {
    shard.addDocuments(1_025, n -> "{\"price\":%d}".formatted(n == 0 ? 1 << 30 : 1));
    PartialResult result =
        shard.runSearch("{\"aggs\":{\"a\":{\"extended_stats\":{\"field\":\"price\"}}}}", () -> {});
    assertThat(((AggregationResult.Stats) result.aggregations().getFirst()).sumOfSquares())
        .isEqualTo(0x1p60 + 1_024);
  }

  private void checkSearches(Map<String, List<Long>> expectedSeqNos) throws IOException {
    for (Map.Entry<String, List<Long>> search : expectedSeqNos.entrySet()) {
      assertThat(shard.findSeqNos(search.getKey().replace('\'', '"')))
          .as(search.getKey())
          .isEqualTo(search.getValue());
    }
  }

  private List<String> getSortFields() {
    try (ShardSnapshot snapshot = shard.acquireSnapshot()) {
      return ((StoredIndex) SegmentReader.getIndex(snapshot.getReader().leaves().getFirst()))
          .getSortFields();
    }
  }

  private static String listWords(int count) {
    return IntStream.range(0, count).mapToObj(n -> "w" + n).collect(Collectors.joining(" "));
  }

  private List<Long> findMatches(String quotedQuery) throws IOException {
    return shard.findSeqNos("{\"query\":" + quotedQuery.replace('\'', '"') + "}");
  }

  /** The segment has several windows, and the count keeps more than one batch of its matches. */
  @Test
  void ranksTheMatchesOfALongSegment(@TempDir Path longDirectory) throws IOException {
    int docCount = 450_000;
    int stride = 1_600;
    try (SearchedShard longShard =
        new SearchedShard(longDirectory, "{\"title\":{\"type\":\"text\"}}")) {
      longShard.addDocuments(
          docCount,
          seqNo ->
              seqNo % stride != 0
                  ? "{}"
                  : seqNo < docCount - stride ? "{\"title\":\"a b\"}" : "{\"title\":\"a\"}");
      longShard.getStore().forceMerge(1, () -> false);

      for (String option :
          List.of(
              "\"track_total_hits\":false",
              "\"track_total_hits\":true",
              "\"aggs\":{\"a\":{\"max\":{\"field\":\"absent\"}}}")) {
        assertThat(
                longShard.findSeqNos(
                    "{\"size\":2,\"query\":{\"match\":{\"title\":\"a\"}}," + option + "}"))
            .as(option)
            .containsExactly((long) docCount / stride * stride, 0L);
      }
    }
  }
}
