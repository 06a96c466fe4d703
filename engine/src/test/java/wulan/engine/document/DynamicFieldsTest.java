package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.toJson;
import static wulan.engine.document.TestSchemas.validateWrite;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.state.index.IndexMetadata;

/** The mappings that are inferred for new fields. */
class DynamicFieldsTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      {'v':[1,2.5]} | v | float
      {'v':[1,'2.5']} | v | float
      {'v':[1,[2,3]]} | v | long
      {'v':[15000001,2.5]} | v | double
      {'v':[2.5,15000001]} | v | double
      {'o':[{'v':1},{'v':2.5}]} | o.v | float
      {'o.v':1,'o':{'v':1e-1}} | o.v | float
      {'v':['1','2.5']} | v | float
      {'v':'1234567890123456789'} | v | long
      {'v':'-9223372036854775808'} | v | long
      {'v':'9223372036854775808'} | v | text
      {'v':'123456789012345678901234'} | v | text
      """)
  void infersATypeThatHoldsEveryValue(String source, String path, String expectedType) {
    for (String settings : List.of("{}", "{'mapping.ignore_malformed':'true'}")) {
      IndexMetadata index =
          validateWrite(createIndex("{'numeric_detection':true}", settings), null, source);
      assertThat(index.mapping().getField(path).getTypeName()).isEqualTo(expectedType);
    }
  }

  @Test
  void countsTheFieldsOfEarlierDocumentsTowardsTheLimit() {
    IndexMetadata index =
        validateWrite(createIndex("{}", "{'mapping.total_fields.limit':'3'}"), null, "{'a':1}");

    assertRefusal(
        () -> validateWrite(index, null, "{'b':1,'c':1,'d':1}"), "Limit of total fields [3]");
    assertThat(validateWrite(index, null, "{'e':1}").mapping().fields()).containsOnlyKeys("a", "e");
  }

  @Test
  void refusesAThousandsSeparatorInANewIntegerField() {
    assertRefusal(
        () -> validateWrite(createIndex("{}", "{}"), null, "{'v':[1,'15.000']}"), "is ambiguous");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      {'match':'*_geo','mapping':{'type':'geo_point'}} | {'a_geo':[106.8,-6.2],'b_geo':[[1,2],[3,4]],'c':[1,2]} | {'a_geo':{'type':'geo_point'},'b_geo':{'type':'geo_point'},'c':{'type':'long'}}
      {'path_match':'card.*','mapping':{'index':false}} | {'card':{'photos':[{'width':1}]}} | {'card':{'properties':{'photos':{'properties':{'width':{'type':'long','index':false}}}}}}
      {'mapping':{'type':'{dynamic_type}','doc_values':true,'norms':false}} | {'o':{'n':1,'s':'x'}} | {'o':{'properties':{'n':{'type':'long'},'s':{'type':'text','norms':false}}}}
      {'mapping':{'dynamic':false,'fields':{'k':{'type':'keyword'}}}} | {'o':{'x':1},'n':1} | {'o':{'type':'object','dynamic':'false'},'n':{'type':'long','fields':{'k':{'type':'keyword'}}}}
      {'match_pattern':'regex','match':'id_[0-9]+','unmatch':'.*0','mapping':{'type':'keyword'}} | {'id_1':1,'id_10':1,'id_1x':1} | {'id_1':{'type':'keyword'},'id_10':{'type':'long'},'id_1x':{'type':'long'}}
      """)
  void appliesATemplate(String template, String source, String expectedProperties) {
    IndexMetadata index =
        validateWrite(
            createIndex("{'dynamic_templates':[{'t':" + template + "}]}", "{}"), null, source);

    assertThat(index.mapping().toJson().get("properties")).isEqualTo(toJson(expectedProperties));
    assertThat(validateWrite(index, null, source)).isSameAs(index);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      {'match_pattern':'regex','match':'(','mapping':{}} | not a valid regular expression
      {'match_pattern':'glob','mapping':{}} | must be [simple] or [regex]
      {'mapping':{'indx':false}} | unknown parameter [indx]
      """)
  void refusesAnInvalidTemplate(String template, String expectedMessage) {
    assertRefusal(
        () ->
            validateWrite(
                createIndex("{'dynamic_templates':[{'t':" + template + "}]}", "{}"),
                null,
                "{'a':1}"),
        expectedMessage);
  }
}
