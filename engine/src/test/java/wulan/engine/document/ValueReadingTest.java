package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.toBytes;
import static wulan.engine.document.TestSchemas.toJson;
import static wulan.engine.document.TestSchemas.validateWrite;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.DocValuesType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/** Values are indexed as what they mean, ignored on request, or refused with the reason. */
class ValueReadingTest {
  private static final IndexMetadata INDEX =
      createIndex(
          """
          {'properties': {
            'price': {'type': 'long'}, 'weight': {'type': 'double'},
            'lenient': {'type': 'integer', 'ignore_malformed': true},
            'day': {'type': 'date', 'format': 'date_optional_time||yyyyMMdd'},
            'iso': {'type': 'date', 'format': 'date_optional_time'}}}""",
          "{}");

  private static Document indexSource(IndexMetadata index, String source, boolean format1) {
    return SourceIndexer.parseDocuments(
            SCHEMAS.getSchema(index), "1", toBytes(source), format1, Long.MAX_VALUE)
        .getLast();
  }

  private static JsonNode readFieldValues(IndexMetadata index, String path, String source) {
    IndexSchema schema = SCHEMAS.getSchema(index);
    return new SourceFieldReader(schema, schema.findField(path), null).readValues(toJson(source));
  }

  private static List<Long> listNumbers(Document document, String field) {
    return Stream.of(document.getFields(field))
        .filter(value -> value.fieldType().docValuesType() != DocValuesType.NONE)
        .map(value -> value.numericValue().longValue())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"15.000", " -1.250 ", "999.999", "1.500.000", "15,000", "1.500,50"})
  void refusesAnIntegerWithAThousandsSeparator(String text) {
    assertRefusal(
        () -> validateWrite(INDEX, null, "{'price':'" + text + "'}"),
        "field [price]",
        text,
        "is ambiguous");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"15.000, 15", "'15.00', 15", "'15000.000', 15000", "'0.500', 0"})
  void coercesAnUnambiguousDecimal(String json, long expected) {
    String source = "{'price':" + json + ",'weight':'15.000'}";
    validateWrite(INDEX, null, source);
    assertThat(listNumbers(indexSource(INDEX, source, false), "price")).containsExactly(expected);
  }

  @Test
  void acceptsAMisreadableValueOnlyWhereItIsStored() {
    String stored = "{'price':'15.000','iso':'20260301'}";
    String sold = "{'status':'sold','iso':'20260301','price':'15.000'}";
    IndexMetadata index = validateWrite(INDEX, stored, sold);

    assertThat(listNumbers(indexSource(index, sold, false), "price")).containsExactly(15L);
    assertRefusal(() -> validateWrite(INDEX, stored, "{'price':'16.000'}"), "is ambiguous");
    assertRefusal(() -> validateWrite(INDEX, stored, "{'iso':'20260302'}"), "failed to parse date");
    assertRefusal(() -> validateWrite(INDEX, "{'weight':'15.000'}", stored), "is ambiguous");
  }

  @Test
  void replaysAnOperationOfFormat1ByItsOwnRules() {
    String source = "{'lenient':'15.000','day':'20260301'}";
    validateWrite(INDEX, null, source);
    Document current = indexSource(INDEX, source, false);
    Document replayed = indexSource(INDEX, source, true);

    assertThat(listNumbers(current, "day"))
        .containsExactly(Instant.parse("2026-03-01T00:00:00Z").toEpochMilli());
    assertThat(listNumbers(current, "lenient")).isEmpty();
    assertThat(readFieldValues(INDEX, "lenient", source)).isEmpty();
    assertThat(current.getValues(IndexSchema.IGNORED_FIELD)).containsExactly("lenient");
    assertThat(listNumbers(replayed, "day"))
        .containsExactly(Instant.parse("+20260301-01-01T00:00:00Z").toEpochMilli());
    assertThat(listNumbers(replayed, "lenient")).containsExactly(15L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"long", "float", "date", "ip", "boolean", "binary", "geo_point"})
  void ignoresMalformedValuesOfEveryShape(String type) {
    for (String value : List.of("{'min':1,'a':[{'b':2}]}", "[{'min':1},'?']", "'?'", "-1e999")) {
      IndexMetadata index =
          createIndex(
              "{'properties':{'v':{'type':'" + type + "'},'after':{'type':'long'}}}",
              "{'mapping.ignore_malformed':'true'}");
      String source = "{'v':" + value + ",'after':7}";

      assertThat(validateWrite(index, null, source)).isSameAs(index);
      Document document = indexSource(index, source, false);
      assertThat(document.getFields("v")).isEmpty();
      if (!type.equals("binary")) {
        assertThat(readFieldValues(index, "v", source)).isEmpty();
      }
      assertThat(document.getValues(IndexSchema.IGNORED_FIELD)).containsOnly("v");
      assertThat(listNumbers(document, "after")).containsExactly(7L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "keyword"})
  void ignoresAnObjectInPlaceOfAString(String type) {
    IndexMetadata index =
        createIndex(
            "{'properties':{'v':{'type':'" + type + "'}}}", "{'mapping.ignore_malformed':'true'}");
    String source = "{'v':[{'a':1},'x']}";

    assertThat(validateWrite(index, null, source)).isSameAs(index);
    Document document = indexSource(index, source, false);
    assertThat(document.getFields("v")).hasSize(1);
    assertThat(readFieldValues(index, "v", source)).hasToString("[\"x\"]");
    assertThat(document.getValues(IndexSchema.IGNORED_FIELD)).containsOnly("v");
  }

  @Test
  void namesNoOptionOfTheJsonParser() {
    Map.of(
            "NaN",
            "Non-standard token 'NaN'",
            "1 // comment\n",
            "maybe a (non-standard) comment?",
            "'" + "1".repeat(20_100_000) + "'",
            "exceeds the maximum allowed (20000000)")
        .forEach(
            (value, expectedEnd) ->
                assertThatThrownBy(() -> validateWrite(INDEX, null, "{'weight':" + value + "}"))
                    .isInstanceOfSatisfying(
                        WulanException.class,
                        failure ->
                            assertThat(failure.getFailure().cause().reason())
                                .endsWith(expectedEnd)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      'properties':{'v':{'type':'long','coerce':false}} | 'v':'1' | 'v':'2'
      'properties':{'v':{'type':'long'}} | 'v':['abc',{'a':[1]}] | 'v':['abc',{'a':[2]}]
      'properties':{'v':{'type':'keyword','fields':{'n':{'type':'date'}}}} | 'v':'x' | 'v':'y'
      'properties':{'v':{'type':'geo_point'}} | 'v':{'lat':100,'lon':1} | 'v':{'lat':101,'lon':1}
      'properties':{'v':{'type':'object'}} | 'v':1 | 'v':2
      'properties':{'v':{'type':'long'}} | 'v.a':{'b':1} | 'v.a':{'b':2}
      'dynamic':'strict' | 'v':[{'a':1}],'w.x':1 | 'v':[{'a':1}],'w.x':2
      'dynamic':'strict_allow_templates' | 'v':1 | 'v':2
      """)
  void marksAListingSoldWhoseStoredValueALaterMappingRefuses(
      String mappingMembers, String storedMembers, String changedMembers) {
    IndexMetadata base = createIndex("{" + mappingMembers + "}", "{}");
    IndexMetadata index =
        base.withMapping(
            base.mapping().mergePatch(toJson("{'properties':{'sold':{'type':'long'}}}")));
    String stored = "{'sold':0, " + storedMembers + "}";
    String sold = "{" + storedMembers + ",'sold':1}";

    assertThat(validateWrite(index, stored, sold)).isSameAs(index);
    assertThat(listNumbers(indexSource(index, sold, false), "sold")).containsExactly(1L);
    assertRefusal(() -> validateWrite(index, null, sold), "[v");
    assertRefusal(() -> validateWrite(index, stored, "{" + changedMembers + "}"), "_exception");
  }
}
