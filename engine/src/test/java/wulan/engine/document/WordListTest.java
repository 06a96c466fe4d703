package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.document.TestSchemas.createIndex;
import static wulan.engine.document.TestSchemas.listIndexedTerms;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/** Lists that were split from files give the tokens of clean lists, from analysis version 4 on. */
class WordListTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          filter | 'type':'stop','stopwords':['\\ufeffyang','dan\\r',' untuk\\u00a0',''] | yang dan untuk meja | meja | yang dan untuk meja
          filter | 'type':'stop','stopwords':'\\ufeffyang\\r\\ndan\\r\\n' | yang dan meja | meja | yang dan meja
          filter | 'type':'stop','stopwords':'# words, meja\\nyang, dan' | yang dan meja | meja | yang meja
          filter | 'type':'stop','stopwords':['_english_\\r'] | the meja | meja | the meja
          filter | 'type':'keep','keep_words':['\\ufeffmeja','kursi\\n'] | meja dan kursi | meja kursi | ``
          filter | 'type':'keep_types','types':['word\\r'] | meja | meja | ``
          filter | 'type':'word_delimiter_graph','protected_words':['\\ufeffwi-fi'] | wi-fi | wi-fi | wi fi
          filter | 'type':'stemmer_override','rules':['\\ufeffdijual => jual'] | dijual | jual | dijual
          filter | 'type':'stemmer_override','rules':['# verbs',' ','dijual => jual'] | dijual | jual | 400
          filter | 'type':'pattern_capture','patterns':['\\ufeff([0-9]+)\\r'] | 128gb | 128gb 128 | 128gb
          filter | 'type':'synonym_graph','synonyms':['\\ufeff# a,hp => tv'] | hp | hp | tv
          filter | 'type':'synonym_graph','synonyms':[' # a,hp => tv'] | hp | hp | tv
          filter | 'type':'synonym_graph','synonyms':['hp => ponsel','  '] | hp | ponsel | 400
          filter | 'type':'synonym_graph','format':'solr','synonyms':['hp => ponsel'] | hp | ponsel | 400
          filter | 'type':'synonym_graph','format':'csv','synonyms':['hp => ponsel'] | hp | 400 | 400
          filter | 'type':'synonym','format':'wordnet','expand':false,'synonyms':['s(1,1,\\u0027a,\\u0027\\u0027b\\u0027,n,1,0).','s(1,2,\\u0027hp\\u0027,n,1,0).','s(2,1,\\u0027tv\\u0027,n,1,0).'] | hp tv | a,'b tv | 400
          filter | 'type':'synonym_graph','ignore_case':true,'synonyms':['Hp => Ponsel'] | hP | Ponsel | 400
          filter | 'type':'synonym','ignore_case':false,'synonyms':['Hp => Ponsel'] | hP | hP | 400
          char_filter | 'type':'mapping','mappings':['# symbols','','& => dan\\r'] | a&b | adanb | 400
          char_filter | 'type':'mapping','mappings':['\\ufeff& => dan'] | a&b | adanb | a&b
          char_filter | 'type':'mapping','mappings':['#& => dan','# => no'] | #&1 | no&1 | dan1
          char_filter | 'type':'mapping','mappings':['\\ufeff => x','\\u00a0 => y'] | a\\ufeffb\\u00a0c | axbyc | axbyc
          char_filter | 'type':'html_strip','escaped_tags':['b\\r'] | <b>a</b> | <b>a</b> | a
          tokenizer | 'type':'char_group','tokenize_on_chars':['\\ufeffdigit','-\\r',' ',''] | a1b-c d | a b c d | 400
          tokenizer | 'type':'edge_ngram','token_chars':['letter\\r'] | ab-c | a ab c | 400
          analyzer | 'type':'standard','stopwords':['\\ufeffyang'] | yang meja | meja | yang meja
          analyzer | 'type':'english','stem_exclusion':['shoes\\r'] | shoes | shoes | shoe
          """)
  void readsAListAsLines(
      String kind, String options, String text, String expectedTerms, String version3Terms) {
    String prefix = "'analysis." + kind + ".c.";
    String component = options.replaceAll("(^|,)'(\\w+'):", "$1" + prefix + "$2:");
    String analyzer =
        switch (kind) {
          case "analyzer" -> "";
          case "tokenizer" -> ",'analysis.analyzer.c.tokenizer':'c'";
          default ->
              ",'analysis.analyzer.c.tokenizer':'whitespace','analysis.analyzer.c."
                  + kind
                  + "':'c'";
        };
    IndexMetadata index =
        createIndex(
            "{'properties':{'title':{'type':'text','analyzer':'c'}}}",
            "{" + component + analyzer + "}");
    assertThat(analyzeText(index, IndexMetadata.LATEST_ANALYSIS_VERSION, text))
        .isEqualTo(expectedTerms);
    assertThat(analyzeText(index, 3, text)).isEqualTo(version3Terms);
  }

  private static String analyzeText(IndexMetadata index, int analysisVersion, String text) {
    IndexMetadata versioned =
        new IndexMetadata(
            index.uuid(),
            index.name(),
            1,
            0,
            index.settings(),
            index.mapping(),
            index.aliases(),
            analysisVersion);
    try {
      return String.join(" ", listIndexedTerms(versioned, "{'title':'" + text + "'}"));
    } catch (WulanException refusal) {
      return Integer.toString(refusal.getFailure().status());
    }
  }
}
