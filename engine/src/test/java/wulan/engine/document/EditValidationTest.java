package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.createWrite;
import static wulan.engine.document.TestSchemas.toBytes;
import static wulan.engine.document.TestSchemas.toJson;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.state.index.IndexMetadata;

/** An update is validated by its partial document only where that decides the whole document. */
class EditValidationTest {
  private static final IndexMetadata INDEX =
      createIndex(
          """
          {'properties': {'price': {'type': 'long'}, 'title': {'type': 'text'}, 'location': {'type': 'geo_point'},
            'seller': {'properties': {'id': {'type': 'keyword'}}}, 'variants': {'type': 'nested'}}}""",
          "{'mapping.nested_objects.limit': 200}");
  private static final String SOURCE = "{'price':1,'title':'a','location':{'lat':1,'lon':2}}";

  @ParameterizedTest
  @ValueSource(strings = {"{'price':2}", "{'title':'b','seller':{'id':'s'}}", "{'seller.id':null}"})
  void acceptsMappedValues(String partial) {
    assertThat(isValidEdit(INDEX, SOURCE, partial)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'price':'x'}",
        "{'price':'15.000'}",
        "{'color':'red'}",
        "{'seller':1}",
        "{'location':{'lat':3,'lon':4}}"
      })
  void leavesOtherValuesToTheWholeDocument(String partial) {
    assertThat(isValidEdit(INDEX, SOURCE, partial)).isFalse();
  }

  @Test
  void leavesADocumentThatCanExceedALimit() {
    assertThat(isValidEdit(INDEX, "{'variants':[" + "{},".repeat(200) + "{}]}", "{'price':2}"))
        .isFalse();
    assertThat(
            isValidEdit(
                createIndex(
                    "{'properties':{'price':{'type':'long'},'title':{'type':'text'}}}", "{}"),
                "{'title':'" + "a ".repeat(500_000) + "'}",
                "{'price':2}"))
        .isFalse();
  }

  @Test
  void leavesADocumentOfAnEarlierMapping() {
    IndexMetadata changed =
        INDEX.withMapping(
            INDEX.mapping().mergePatch(toJson("{'properties':{'color':{'type':'long'}}}")));
    assertThat(isValidEdit(changed, SOURCE, "{'price':2}")).isFalse();
  }

  private static boolean isValidEdit(IndexMetadata index, String source, String partial) {
    SourceProcessor processor = new SourceProcessor(SCHEMAS);
    return processor.isValidEdit(
        index,
        createWrite(toBytes(source), INDEX.mapping().version()),
        toBytes(partial),
        processor.mergeSource(index, toBytes(source), toBytes(partial)));
  }
}
