package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.runtime.LogLimiter.MAX_TEXT_LENGTH;
import static wulan.runtime.LogLimiter.quoteText;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import org.junit.jupiter.api.Test;
import wulan.runtime.Json;
import wulan.state.mapping.Mapping;

class LoggedSearchTest {
  private static final int ELEMENT_COUNT = 100_000;
  private static final Mapping MAPPING =
      Mapping.EMPTY.mergePatch(parseJson("{'properties':{'title':{'type':'text'}}}"));

  private int readCount;

  @Test
  void masksValuesAndNamesOfTheClient() {
    JsonNode source =
        parseJson(
            """
            {'size':3,'from':'1','stats':[],'_source':['secret','title^2'],'sort':[{'title':'asc'},{'secret':'asc'}],
             'aggs':{'meta':{'a':1},'secret':{'terms':{'field':'title','size':7,'include':[1,null,['a']]}}}}""");

    assertThat(LoggedSearch.formatShape(MAPPING, source))
        .isEqualTo(
            parseJson(
                    """
                    {'size':3,'from':'?','stats':'0 values','_source':['?','title^2'],'sort':[{'title':'?'},{'?0':'?'}],
                     'aggs':{'meta':'?','?1':{'terms':{'field':'title','size':'?','include':['?','?','1 values']}}}}""")
                .toString());
    assertThat(LoggedSearch.formatValues(source)).isEqualTo(source.toString());
  }

  @Test
  void readsOnlyTheLoggedPartOfALargeSearch() {
    ObjectNode source = Json.createObject();
    ArrayNode fields = source.putArray("fields");
    ArrayNode clauses = source.putArray("should");
    ObjectNode aggregations = source.putObject("aggs");
    for (int index = 0; index < ELEMENT_COUNT; index++) {
      fields.add(new CountingText("absent"));
      clauses.addObject().set("field", new CountingText("title"));
      aggregations.putObject("name" + index).set("field", new CountingText("title"));
    }

    assertThat(LoggedSearch.formatShape(MAPPING, source))
        .startsWith("{\"fields\":\"100000 values\",\"should\":[{\"field\":\"title\"},")
        .hasSizeBetween(MAX_TEXT_LENGTH, 2 * MAX_TEXT_LENGTH);
    assertThat(quoteText(LoggedSearch.formatValues(source)))
        .isEqualTo(quoteText(source.toString()));
    assertThat(readCount).isLessThan(MAX_TEXT_LENGTH);
  }

  @Test
  void copiesOnlyTheLoggedPartOfALongValue() {
    JsonNode source = Json.createObject().put("query", "a\n".repeat(ELEMENT_COUNT));

    String text = LoggedSearch.formatValues(source);

    assertThat(text).hasSizeLessThan(2 * MAX_TEXT_LENGTH);
    assertThat(quoteText(text)).isEqualTo(quoteText(source.toString()));
  }

  private static JsonNode parseJson(String text) {
    return Json.parseJson(text.replace('\'', '"'));
  }

  private final class CountingText extends TextNode {
    private static final long serialVersionUID = 1;

    CountingText(String text) {
      super(text);
    }

    @Override
    public String asText() {
      readCount++;
      return super.asText();
    }
  }
}
