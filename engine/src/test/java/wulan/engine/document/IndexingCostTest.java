package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.createWrite;
import static wulan.engine.document.TestSchemas.toBytes;
import static wulan.engine.document.TestSchemas.validateWrite;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.engineapi.store.Operation;
import wulan.runtime.Limit;
import wulan.state.index.IndexMetadata;

/** The bound on the heap that indexing one document takes. */
class IndexingCostTest {
  private static final String LIMIT_KEY = "[document.max_indexing_memory]";
  private static final IndexMetadata INDEX =
      createIndex(
          """
          {'properties': {
            'status': {'type': 'keyword', 'copy_to': 'plain'}, 'plain': {'type': 'text'},
            'grams': {'type': 'text', 'analyzer': 'grams'}, 'path': {'type': 'text', 'analyzer': 'path'},
            'title': {'type': 'text', 'fields': {'prefix': {'type': 'text', 'analyzer': 'prefixes'}}},
            'filtered': {'type': 'text', 'analyzer': 'filtered'}, 'facet': {'type': 'text', 'fielddata': true},
            'copied': {'type': 'text', 'index': false, 'copy_to': ['plain', 'title', 'facet']},
            'numbers': {'type': 'long', 'null_value': 0, 'ignore_malformed': true}, 'tags': {'type': 'keyword'},
            'points': {'type': 'geo_point'}, 'variants': {'type': 'nested'}, 'blob': {'type': 'text', 'index': false}}}""",
          """
          {'max_ngram_diff': '7',
           'analysis.tokenizer.grams.type': 'ngram', 'analysis.tokenizer.grams.min_gram': '3',
           'analysis.tokenizer.grams.max_gram': '10', 'analysis.analyzer.grams.tokenizer': 'grams',
           'analysis.filter.grams.type': 'ngram', 'analysis.filter.grams.min_gram': '3', 'analysis.filter.grams.max_gram': '10',
           'analysis.analyzer.filtered.tokenizer': 'standard', 'analysis.analyzer.filtered.filter': ['grams'],
           'analysis.filter.prefixes.type': 'edge_ngram', 'analysis.filter.prefixes.max_gram': '15',
           'analysis.analyzer.prefixes.tokenizer': 'standard', 'analysis.analyzer.prefixes.filter': ['prefixes'],
           'analysis.analyzer.path.tokenizer': 'path_hierarchy'}""");

  /** Returns {@code length} characters of random words. */
  private static String createWords(int length, int wordLength) {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    for (int i = 1; i <= length; i++) {
      text.append(i % (wordLength + 1) == 0 ? ' ' : (char) ('a' + random.nextInt(26)));
    }
    return text.toString();
  }

  private static String joinElements(int count, IntFunction<String> element) {
    return IntStream.range(0, count).mapToObj(element).collect(Collectors.joining(","));
  }

  private static Arguments createText(String field, String text) {
    return Arguments.of(field, "'" + field + "':'" + text + "'");
  }

  private static Arguments createArray(String field, int count, String element) {
    return Arguments.of(field, "'" + field + "':[" + joinElements(count, _ -> element) + "]");
  }

  private static Arguments createSparse(int nestedCount, int fieldCount) {
    return Arguments.of(
        "variants",
        createArray("variants", nestedCount, "{'a':1}").get()[1]
            + ","
            + joinElements(fieldCount, i -> "'f" + i + "':1"));
  }

  static Stream<Arguments> listCostlyMembers() {
    return Stream.of(
        createText("grams", createWords(20_000, 200)),
        createText("filtered", createWords(20_000, 200)),
        createText("title", createWords(125_000, 12)),
        createText("plain", createWords(500_000, 6)),
        createText("facet", "a ".repeat(32_000)),
        createText("copied", createWords(100_000, 6)),
        createText("path", "/a".repeat(4000)),
        createArray("numbers", 20_000, "1"),
        createArray("numbers", 20_000, "null"),
        createArray("numbers", 20_000, "'x'"),
        createArray("tags", 20_000, "'a'"),
        createArray("plain", 20_000, "''"),
        createArray("points", 20_000, "[1,2]"),
        createSparse(1000, 900));
  }

  /** A sixteenth of the default keeps the documents small. */
  private static void lowerLimit() {
    Limit.INDEXING_MEMORY.setValue(4 << 20);
  }

  @AfterEach
  void restoreLimit() {
    Limit.INDEXING_MEMORY.setValue(
        Limit.INDEXING_MEMORY.parseValue(Limit.INDEXING_MEMORY.getDefaultText()));
  }

  @Test
  void refusesNgramsOfAnImageAndSparseNestedObjectsByDefault() {
    for (Arguments members :
        List.of(createText("grams", createWords(300_000, 200)), createSparse(9000, 900))) {
      assertRefusal(() -> validateWrite(INDEX, null, "{" + members.get()[1] + "}"), LIMIT_KEY);
    }
  }

  @ParameterizedTest(name = "{0} {index}")
  @MethodSource("listCostlyMembers")
  void refusesACostlyDocumentButMarksAStoredOneSold(String field, String members) {
    lowerLimit();
    String stored = "{'status':'active'," + members + "}";
    assertRefusal(() -> validateWrite(INDEX, null, stored), LIMIT_KEY, "field is [" + field + "]");
    assertRefusal(() -> validateWrite(INDEX, "{'status':'active'}", stored), LIMIT_KEY);

    // The fields of a stored document are mapped.
    IndexMetadata index = validateWrite(INDEX, null, "{" + createSparse(1, 900).get()[1] + "}");
    assertThat(
            validateWrite(index, stored, "{'status':'sold out','sold_at':1," + members + "}")
                .mapping()
                .fields())
        .containsKey("sold_at");
  }

  static Stream<Arguments> listLargeMembers() {
    return Stream.of(
        createText("title", createWords(150_000, 8)),
        createText("grams", createWords(50_000, 200)),
        createText("grams", createWords(5000, 8).repeat(30)),
        createText("plain", createWords(100_000, 8).repeat(50)),
        createText("blob", createWords(2_000_000, 3)),
        createArray("numbers", 100_000, "1"),
        createSparse(10_000, 100),
        createSparse(1000, 900));
  }

  @ParameterizedTest(name = "{0} {index}")
  @MethodSource("listLargeMembers")
  void acceptsLargeListings(String field, String members) {
    assertThat(validateWrite(INDEX, null, "{" + members + "}").mapping().fields())
        .containsKey(field);
  }

  @ParameterizedTest(name = "{0} {index}")
  @MethodSource("listCostlyMembers")
  void estimatesACostlyOperationAsCostlyFromLengthsAlone(String field, String members) {
    IndexMetadata index = validateWrite(INDEX, null, "{" + createSparse(1, 900).get()[1] + "}");
    Operation write = createWrite(toBytes("{" + members + "}"), index.mapping().version());
    Operation patch = write.withSource(write.getPartialSource().omitLargeValues((_, _) -> true));
    IndexSchema schema = SCHEMAS.getSchema(index);

    assertThat(schema.estimateIndexingBytes(write)).isGreaterThan(4 << 20);
    assertThat(patch.isPatch()).isTrue();
    assertThat(schema.estimateIndexingBytes(patch)).isEqualTo(schema.estimateIndexingBytes(write));
  }

  @Test
  void estimatesNothingForValuesThatAreNotIndexed() {
    String text = createWords(150_000, 8);
    byte[] source = toBytes("{'blob':'" + text + "','unmapped':'" + text + "','tags':'a'}");
    assertThat(SCHEMAS.getSchema(INDEX).estimateIndexingBytes(createWrite(source, 1)))
        .isBetween(1L, 1000L);
  }

  @Test
  void refusesToExtendTheLargeFieldOfADocumentAboveTheLimit() {
    lowerLimit();
    IntFunction<String> createSource =
        count -> "{" + createArray("numbers", count, "1").get()[1] + "}";
    validateWrite(INDEX, createSource.apply(20_000), createSource.apply(19_999));
    assertRefusal(
        () -> validateWrite(INDEX, createSource.apply(20_000), createSource.apply(20_001)),
        LIMIT_KEY);
  }

  @Test
  void keepsAcceptingStoredNestedObjectsAfterTheirLimitIsLowered() {
    IndexMetadata index =
        createIndex(
            "{'properties':{'n':{'type':'nested'}}}", "{'mapping.nested_objects.limit':'1'}");
    validateWrite(index, "{'n':[{},{}]}", "{'n':[{},{}],'status':'sold'}");
    assertRefusal(
        () -> validateWrite(index, "{'n':[{},{}]}", "{'n':[{},{},{}]}"), "nested_objects.limit");
  }

  @Test
  void indexesACommittedDocumentWholeUnlessItWouldExhaustTheHeap() {
    byte[] source = toBytes("{'grams':'" + createWords(30_000, 200) + "','status':'sold'}");
    IndexSchema schema = SCHEMAS.getSchema(INDEX);

    Document whole = SourceIndexer.parseDocuments(schema, "1", source, true, 64 << 20).getLast();
    Document reduced = SourceIndexer.parseDocuments(schema, "1", source, true, 8 << 20).getLast();

    assertThat(whole.get("grams")).hasSize(30_000);
    assertThat(whole.get(IndexSchema.IGNORED_FIELD)).isNull();
    assertThat(reduced.get("grams")).isNull();
    assertThat(reduced.getBinaryValue("status").utf8ToString()).isEqualTo("sold");
    assertThat(reduced.getValues(IndexSchema.IGNORED_FIELD)).containsExactly("grams");
  }
}
