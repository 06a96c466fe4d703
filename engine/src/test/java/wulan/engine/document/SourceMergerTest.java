package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.SCHEMAS;
import static wulan.engine.document.TestSchemas.assertRefusal;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.toBytes;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partial update replaces the fields of the mapping, in whichever notation they are written. */
class SourceMergerTest {
  private static final IndexSchema SCHEMA =
      SCHEMAS.getSchema(
          createIndex(
              """
              {'properties': {
                'seller.city': {'type': 'keyword'}, 'seller.name': {'type': 'keyword'},
                'seller.shop.id': {'type': 'long'}, 'seller.at': {'type': 'geo_point'},
                'code': {'type': 'keyword'}, 'price': {'type': 'double'}, 'at': {'type': 'geo_point'},
                'size': {'type': 'double', 'fields': {'raw': {'type': 'keyword'}}}, 'raw': {'enabled': false}}}""",
              "{}"));

  private static void assertMerge(String source, String partial, String expected) {
    byte[] merged = SourceMerger.mergeSource(SCHEMA, toBytes(source), toBytes(partial));
    assertThat(merged == null ? "noop" : new String(merged, UTF_8).replace('"', '\''))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      {'seller':{'city':'a','name':'é'},'x':1.50} | {'seller.city':'b'} | {'seller':{'city':'b','name':'é'},'x':1.50}
      {'seller.city':'a','seller.name':'n'} | {'seller':{'city':'b'}} | {'seller.city':'b','seller.name':'n'}
      {'seller.city':'a'} | {'seller':{'city':'b','name':'n'}} | {'seller.city':'b','seller':{'name':'n'}}
      {'seller':{'shop.id':1}} | {'seller.shop':{'id':2}} | {'seller':{'shop.id':2}}
      {'seller':{'shop':{'id':1}}} | {'seller.shop':null} | {'seller':{'shop':null}}
      {'seller.city':'a','seller.shop.id':1,'code':'c'} | {'seller':null} | {'code':'c','seller':null}
      {'seller.city':'a'} | {'seller':[{'name':'n'}]} | {'seller':[{'name':'n'}]}
      {'seller':{'city':'a'},'seller.city':'b'} | {'seller.city':'b'} | {'seller':{},'seller.city':'b'}
      {'code':'a'} | {'code.':'b'} | {'code':'b'}
      {'seller':{'city':'a'}} | {'seller.city':'a'} | noop
      {'seller':{'city':'a'},'seller.city':'b'} | {'seller':{'city':'a'},'seller.city':'b'} | noop
      {'seller':{'city':'a'}} | {'seller.name':'n'} | {'seller':{'city':'a'},'seller.name':'n'}
      {'seller':[{'name':'n'}]} | {'seller.city':'b'} | {'seller':[{'name':'n'}],'seller.city':'b'}
      {'raw':{'a':{'b':1}}} | {'raw':{'a.b':2}} | {'raw':{'a':{'b':1},'a.b':2}}
      """)
  void replacesAFieldInAnotherNotation(String source, String partial, String expected) {
    assertMerge(source, partial, expected);
  }

  @Test
  void refusesADottedUpdateOfAFieldInsideAnArray() {
    assertRefusal(
        () -> assertMerge("{'seller':[{'city':'a'},{'city':'b'}]}", "{'seller.city':'c'}", ""),
        "[seller.city]",
        "send the whole array");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      {'at':{'lat':1,'lon':2}} | {'at':{'type':'Point','coordinates':[3,4]}} | {'at':{'type':'Point','coordinates':[3,4]}}
      {'at':{'geohash':'qq'}} | {'at':{'lat':1,'lon':2}} | {'at':{'lat':1,'lon':2}}
      {'seller':{'at':{'lat':1,'lon':2}}} | {'seller.at':{'geohash':'qq'}} | {'seller':{'at':{'geohash':'qq'}}}
      {'at':{'lat':1,'lon':2}} | {'at':{'lat':5}} | {'at':{'lat':5,'lon':2}}
      {'at':{'lat':1.50,'lon':2}} | {'at':{'lon':2,'lat':1.5}} | noop
      """)
  void replacesAPointInAnotherNotation(String source, String partial, String expected) {
    assertMerge(source, partial, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      {'code':1.1} | {'code':1.10} | {'code':1.10}
      {'code':[1e2]} | {'code':[100.0]} | {'code':[100.0]}
      {'size':1.1} | {'size':1.10} | {'size':1.10}
      {'price':12345678901234567.89} | {'price':12345678901234567.11} | {'price':12345678901234567.11}
      {'price':0.0} | {'price':-0.0} | {'price':-0.0}
      {'price':1e999} | {'price':2e999} | {'price':2e999}
      {'raw':[{'a':0.10}]} | {'raw':[{'a':0.1}]} | {'raw':[{'a':0.1}]}
      {'price':[1.50,2]} | {'price':[1.5]} | {'price':[1.5]}
      {'price':1.5} | {'price':'1.5'} | {'price':'1.5'}
      {'price':[1.50,2]} | {'price':[ 15e-1, 2 ]} | noop
      """)
  void treatsANumberAsUnchangedOnlyIfNoFieldCanTellTheDifference(
      String source, String partial, String expected) {
    assertMerge(source, partial, expected);
  }
}
