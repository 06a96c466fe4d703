package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.createWrite;
import static wulan.engine.document.TestSchemas.toBytes;
import static wulan.engine.document.TestSchemas.toJson;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.document.SourceFilter;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;

class SourceProcessorTest {
  private static final IndexMetadata INDEX =
      createIndex(
          """
      {'properties': {
        't': {'type': 'text', 'copy_to': 'all', 'fields': {'k': {'type': 'keyword', 'normalizer': 'lowercase', 'ignore_above': 9}}},
        'all': {'type': 'text', 'fielddata': true}, 'whole': {'type': 'text', 'analyzer': 'keyword'},
        'parts': {'type': 'text', 'analyzer': 'parts'}, 'gap': {'type': 'text', 'position_increment_gap': 2000000000},
        'k': {'type': 'keyword'}, 'l': {'type': 'long', 'null_value': 7}, 'b': {'type': 'byte', 'coerce': false},
        'h': {'type': 'half_float', 'ignore_malformed': true}, 'f': {'type': 'float', 'doc_values': false},
        'd': {'type': 'date'}, 'g': {'type': 'geo_point'}, 'ip': {'type': 'ip'}, 'z': {'type': 'boolean'}, 'bin': {'type': 'binary'},
        'n': {'type': 'nested', 'properties': {'v': {'type': 'keyword', 'copy_to': 'k'}}},
        'strict': {'dynamic': 'strict'}, 'off': {'enabled': false}}}""",
          """
      {'mapping.total_fields.limit': '40',
       'analysis.analyzer.parts.tokenizer': 'whitespace', 'analysis.analyzer.parts.char_filter': ['html_strip'],
       'analysis.analyzer.parts.filter': ['split', 'shingle'],
       'analysis.filter.split.type': 'word_delimiter', 'analysis.filter.split.catenate_all': 'true'}""");

  private static final SourceProcessor PROCESSOR = new SourceProcessor(SCHEMAS);

  private static JsonNode validateSource(IndexMetadata index, String source) {
    return PROCESSOR.validateDocument(index, "1", toBytes(source), () -> null);
  }

  private static List<String> listFieldNames(Document document) {
    return document.getFields().stream().map(IndexableField::name).distinct().toList();
  }

  private static void assertRefused(String source, String expectedMessage) {
    TestSchemas.assertRefusal(() -> validateSource(INDEX, source), expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'l': 'Rp 1.500'}                 | failed to parse field [l] of type [long]
      {'l': 1e999999999}                | out of range
      {'b': 128}                        | out of range
      {'b': '1'}                        | passed as String
      {'f': 1e39}                       | only finite values
      {'g': {'lat': 106, 'lon': -6}}    | illegal latitude
      {'g': 127}                        | geo_point must be
      {'ip': '1.2.3'}                   | not an IP string literal
      {'k': {'a': 1}}                   | found an object
      {'n': 'x'}                        | found a concrete value
      {'strict': {'color': 1}}          | dynamic introduction of [color] within [strict]
      {'_id': 1}                        | metadata field
      {'new': [1, 'x']}                 | failed to parse field [new] of type [long]
      {'gap': ['a', 'b', 'c']}          | positions
      {'k': 1, 'k': 2}                  | Duplicate field
      {'k': 1 /* comment */}            | json_parse_exception
      {} {}                             | extra content
      [1]                               | must be a JSON object
      """)
  void refusesInvalidDocuments(String source, String expectedMessage) {
    assertRefused(source, expectedMessage);
  }

  @Test
  void refusesTermsThatLuceneCannotIndex() {
    assertRefused("{'k':'" + "é".repeat(16_384) + "'}", "immense term");
    assertRefused("{'whole':'" + "x".repeat(32_767) + "'}", "immense term");
    assertThat(
            validateSource(
                INDEX, "{'k':'" + "x".repeat(32_766) + "','t':'" + "x".repeat(40_000) + "'}"))
        .isNull();
  }

  @Test
  void infersTheTypesOfNewFields() {
    Mapping mapping =
        Mapping.EMPTY.mergePatch(
            validateSource(
                createIndex("{}", "{}"),
                "{'a.b':[null,1],'c':{'d':0.5},'e':'2025-06-01','f':'2025','g':null,'h':true}"));
    assertThat(mapping.fields().values())
        .extracting(field -> field.path() + ":" + field.type().getTypeName())
        .containsExactly(
            "a:object",
            "a.b:long",
            "c:object",
            "c.d:float",
            "e:date",
            "f:text",
            "f.keyword:keyword",
            "h:boolean");
  }

  @Test
  void indexesAnOperationWithTheMappingOfItsOwnVersion() {
    IndexMetadata first = createIndex("{'dynamic':false,'properties':{'a':{'type':'long'}}}", "{}");
    IndexSchema schema =
        SCHEMAS.getSchema(
            first.withMapping(
                first
                    .mapping()
                    .mergePatch(
                        toJson(
                            "{'properties':{'a':{'type':'long','coerce':false},'b':{'type':'long'}}}"))));
    assertThat(
            listFieldNames(
                schema
                    .parseDocument(createWrite(toBytes("{'a':'1','b':'not a number'}"), 1))
                    .getFirst()))
        .containsExactly("a");
    assertThat(
            listFieldNames(
                schema.parseDocument(createWrite(toBytes("{'a':1,'b':2}"), 2)).getFirst()))
        .containsExactly("a", "b");
  }

  @Test
  void putsNestedDocumentsBeforeTheirRoot() {
    List<Document> documents =
        SCHEMAS
            .getSchema(INDEX)
            .parseDocument(
                createWrite(
                    toBytes("{'t':'Sepeda','n':[{'v':'a'},{}],'off':[1,{'x':2}],'h':'?'}"), 1));
    assertThat(documents.stream().map(SourceProcessorTest::listFieldNames))
        .containsExactly(
            List.of("n.v", "_nested_path"),
            List.of("_nested_path"),
            List.of("t", "t.k", "all", "_field_names", "k", "_ignored"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'a':1.50,'o':{'x':1e2,'y':2}} | {'o':{'y':3,'z':0.10},'b':null} | {'a':1.50,'o':{'x':1e2,'y':3,'z':0.10},'b':null}
      {'a':[1,2],'o':{'x':1}}        | {'a':[1],'o':5}                 | {'a':[1],'o':5}
      {'a':1}                        | {'a':1.0}                       | {'a':1.0}
      {'f':1.50,'s':'x','l':[{'p':1,'q':2}]} | {'\\u0066':1.5,'s':'\\u0078','l':[ {'q':2,'p':1} ]} |
      {'o':{'x':1}}                  | {'o':{}}                        |
      """)
  void mergesPartialDocumentsOrDetectsANoop(String source, String partial, String expected) {
    assertThat(PROCESSOR.mergeSource(INDEX, toBytes(source), toBytes(partial)))
        .isEqualTo(expected == null ? null : toBytes(expected));
  }

  static Stream<byte[]> listFuzzSeeds() {
    return Stream.of(
            "{'t':['Sepeda lipat',''],'k':[1,true],'l':[null,'','2.9'],'b':-1,'h':70000,'f':'1e3','z':['','true'],'bin':'YQ=='}",
            "{'parts':['wi-fi SD500 &amp;a-<b>b</b>','x'],'whole':'','all':['','a'],'d':[1,'2025-06-01T08:30:00.5+07:00']}",
            "{'g':[[1,2],'3,4',{'lat':'5','lon':6},'POINT (1 2)','qqg',null],'ip':['::1','1.2.3.4']}",
            "{'n':[{'v':'a','w':{'x.y':1.5}}],'off':1,'new':{'a':[[],['2025/06/01']]}}")
        .map(TestSchemas::toBytes);
  }

  /**
   * A document that a primary accepts must be indexed by every copy, and must be usable afterwards.
   */
  @MethodSource("listFuzzSeeds")
  @FuzzTest
  void acceptsOnlyWhatLuceneCanIndex(byte[] source) throws IOException {
    JsonNode patch;
    try {
      patch = PROCESSOR.validateDocument(INDEX, "1", source, () -> null);
    } catch (WulanException failure) {
      assertThat(failure.getFailure().status()).isEqualTo(400);
      return;
    }
    IndexMetadata index =
        patch == null ? INDEX : INDEX.withMapping(INDEX.mapping().mergePatch(patch));
    assertThat(PROCESSOR.validateDocument(index, "1", source, () -> null)).isNull();
    IndexSchema schema = SCHEMAS.getSchema(index);
    try (IndexWriter writer =
        new IndexWriter(
            new ByteBuffersDirectory(),
            new IndexWriterConfig(schema.getIndexAnalyzer()).setCommitOnClose(false))) {
      writer.addDocuments(
          schema.parseDocument(
              createWrite(toBytes("{'t':'a','all':'b','k':'c','l':1,'f':1,'n':{'v':'d'}}"), 1)));
      writer.addDocuments(schema.parseDocument(createWrite(source, index.mapping().version())));
    }
    assertThat(PROCESSOR.mergeSource(INDEX, source, source)).isNull();
    byte[] filtered = new SourceFilter(true, List.of(), List.of("*.*")).filterSource(source);
    assertThat(
            Json.parseJson(
                Objects.requireNonNullElse(
                    PROCESSOR.mergeSource(INDEX, filtered, source), filtered)))
        .isEqualTo(Json.parseJson(source));
  }
}
