package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.listIndexedTerms;
import static wulan.engine.document.TestSchemas.toBytes;
import static wulan.engine.document.TestSchemas.toJson;
import static wulan.engine.document.TestSchemas.validateWrite;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.state.IndexMetadata;

/** No mapping change refuses the update of a status because of a value that is already stored. */
class LaterMappingTest {
  /**
   * @param needsFormat3 whether a node of release 0.2.0 could not index the result
   */
  record Case(String patch, String storedMembers, boolean needsFormat3) {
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
        new Case("{'properties':{'a':{'type':'alias','path':'status'}}}", "'a':[5,{'b':1}]", true),
        new Case("{'properties':{'a':{'type':'object'}}}", "'a':{'':'x','size..x':[1]}", true),
        new Case("{'properties':{'a':{'type':'nested'}}}", "'a':[{'':{'b':1}}]", true),
        new Case(
            "{'properties':{'a':{'type':'text','analyzer':'keyword'}}}",
            "'a':'" + "x".repeat(40_000) + "'",
            true),
        new Case("{'dynamic':true}", "'a':[42,'XL']", false),
        new Case("{'dynamic':true}", "'a':[{'b':1},2],'c':[2,{'b':1}]", false),
        new Case("{'dynamic':true}", manyKeys, false),
        new Case("{'dynamic':true}", "'a':{" + manyKeys + "}", false),
        new Case("{'dynamic':true}", "'a':" + "{'b':".repeat(30) + "1" + "}".repeat(30), false),
        new Case("{'dynamic':'strict_allow_templates'}", "'a':{'b':1}", false),
        new Case(
            "{'dynamic':true,'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'long'}}}]}",
            "'a':'15.000'",
            false),
        new Case(
            "{'dynamic':true,'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'text','analyzer':'absent'}}}]}",
            "'a':'x'",
            false));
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
    Runnable writeBeforeFinalization =
        () ->
            new SourceProcessor(SCHEMAS, () -> 2)
                .validateDocument(index, "1", toBytes(updated), () -> toBytes(stored));
    if (testCase.needsFormat3()) {
      assertRefusal(writeBeforeFinalization::run, "mapper_parsing_exception");
    } else {
      writeBeforeFinalization.run();
    }
  }
}
