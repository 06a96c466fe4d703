package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.listIndexedTerms;
import static wulan.engine.document.TestSchemas.toJson;
import static wulan.engine.document.TestSchemas.validateWrite;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.state.index.IndexMetadata;

/** No mapping change refuses the update of a status because of a value that is already stored. */
class LaterMappingTest {
  /** */
  record Case(String patch, String storedMembers) {
    @Override
    public String toString() {
      return patch;
    }
  }

  static Stream<Case> listCases() {
    String manyKeys =
        IntStream.range(0, 1100)
            .mapToObj(key -> "'k" + key + "':1")
            .collect(Collectors.joining(","));
    return Stream.of(
        new Case("{'properties':{'a':{'type':'alias','path':'status'}}}", "'a':[5,{'b':1}]"),
        new Case("{'properties':{'a':{'type':'object'}}}", "'a':{'':'x','size..x':[1]}"),
        new Case("{'properties':{'a':{'type':'nested'}}}", "'a':[{'':{'b':1}}]"),
        new Case(
            "{'properties':{'a':{'type':'text','analyzer':'keyword'}}}",
            "'a':'" + "x".repeat(40_000) + "'"),
        new Case("{'dynamic':true}", "'a':[42,'XL']"),
        new Case("{'dynamic':true}", "'a':[{'b':1},2],'c':[2,{'b':1}]"),
        new Case("{'dynamic':true}", manyKeys),
        new Case("{'dynamic':true}", "'a':{" + manyKeys + "}"),
        new Case("{'dynamic':true}", "'a':" + "{'b':".repeat(30) + "1" + "}".repeat(30)),
        new Case("{'dynamic':'strict_allow_templates'}", "'a':{'b':1}"),
        new Case(
            "{'dynamic':true,'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'long'}}}]}",
            "'a':'15.000'"),
        new Case(
            "{'dynamic':true,'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'text','analyzer':'absent'}}}]}",
            "'a':'x'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'type':'long','coerce':false | {'a':5000} | {'a':'5000'}
          'type':'long' | {'a':null} | {'a':'null'}
          'type':'nested','properties':{'b':{'type':'long'}} | {'a':[{'b':5}]} | {'a.b':5}
          'type':'nested','properties':{'b':{'type':'long'}} | {'a':{'b':5}} | {'a.b':5}
          'type':'geo_point' | {'a':[106.8,-6.2]} | {'a':106.8}
          'type':'geo_point' | {'a':[106.8,-6.2]} | {'a':[-6.2,106.8]}
          'type':'geo_point' | {'a':{'lat':-6.2,'lon':106.8}} | {'a':{'lon':-6.2,'lat':106.8}}
          'type':'geo_point' | {'a':{'lat':-6.2,'lon':106.8}} | {'a.lat':-6.2,'a.lon':106.8}
          """)
  void refusesAnInvalidFormOfAnIndexedValue(String definition, String stored, String invalid) {
    IndexMetadata index = createIndex("{'properties':{'a':{" + definition + "}}}", "{}");
    validateWrite(index, null, stored);
    assertRefusal(() -> validateWrite(index, stored, invalid), "mapper_parsing_exception");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'dynamic':'strict'} | {'a': ['x', 'y']} | {'a':['x','y']}
          {'dynamic':'strict'} | {'a':{'b':'\\/','c':1}} | {'a':{'c':1,'b':'/'}}
          {'dynamic':'strict'} | {'a':[1.50,2.0,1e3,{'b': 0.10}]} | {'a':[1.5,2,1000,{'b':0.1}]}
          {'dynamic':'strict'} | {'a':{'b':1,'c':{}}} | {'a.b':1,'a.c':{}}
          {'dynamic':'strict'} | {'a.b':1,'a.c':[1e9999999999]} | {'a':{'b':1,'c':[1e9999999999]}}
          {'dynamic':'strict','properties':{'a':{}}} | {'a':{'b':1}} | {'a.b':1}
          {'properties':{'a.b':{'type':'long'}}} | {'a':{'b':['XL']}} | {'a.b':'XL'}
          """)
  void acceptsAnotherSerializationOfARefusedValue(String mapping, String stored, String updated) {
    IndexMetadata index = createIndex(mapping, "{}");
    assertRefusal(() -> validateWrite(index, "{}", updated), "");
    validateWrite(index, stored, updated);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'b':[2,1]}", "{'b':[1,'2']}", "{'b':[1,2],'c':{}}", "{'c':[1,2]}", "{}"})
  void refusesAChangedValueUnderAStrictMapping(String value) {
    IndexMetadata index = createIndex("{'dynamic':'strict'}", "{}");
    assertRefusal(() -> validateWrite(index, "{'a':{'b':[1,2]}}", "{'a':" + value + "}"), "strict");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'a':{'type':'text','index':false},"})
  void skipsAStoredTextThatALaterCopyTargetRefuses(String originalProperty) {
    IndexMetadata original =
        createIndex(
            "{'dynamic':false,'properties':{%s'b':{'type':'text','analyzer':'keyword'}}}"
                .formatted(originalProperty),
            "{}");
    String source = "{'a':'" + "x".repeat(40_000) + "','b':'sold'}";
    validateWrite(original, null, source);
    String patch = "{'properties':{'a':{'type':'text','index':false,'copy_to':'b'}}}";
    IndexMetadata index = original.withMapping(original.mapping().mergePatch(toJson(patch)));

    assertThat(listIndexedTerms(validateWrite(index, source, source), source))
        .containsExactly("sold");
    assertThat(TestSchemas.parseRootDocument(index, source).getValues(IndexSchema.IGNORED_FIELD))
        .containsExactly("b");
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void acceptsAndIndexesANewStatus(Case testCase) {
    IndexMetadata original =
        createIndex("{'dynamic':false,'properties':{'status':{'type':'text'}}}", "{}");
    String stored = "{" + testCase.storedMembers() + ",'status':'active'}";
    String updated = "{" + testCase.storedMembers() + ",'status':'sold'}";
    validateWrite(original, null, stored);
    IndexMetadata index =
        original.withMapping(original.mapping().mergePatch(toJson(testCase.patch())));

    assertThat(listIndexedTerms(validateWrite(index, stored, updated), updated))
        .containsExactly("sold");
    assertRefusal(() -> validateWrite(index, "{'status':'active'}", updated), "");
  }
}
