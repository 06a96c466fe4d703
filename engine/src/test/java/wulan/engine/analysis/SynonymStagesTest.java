package wulan.engine.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.apache.lucene.analysis.TokenStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.Json;
import wulan.state.index.IndexMetadata;

class SynonymStagesTest {
  @Test
  void indicesShareACompiledListOnlyBehindEqualComponents() {
    ChainAnalyzer.Stage<TokenStream> stage = compileSynonyms("first", "lowercase", "car, auto");

    assertThat(compileSynonyms("second", "lowercase", "car, auto")).isSameAs(stage);
    assertThat(compileSynonyms("first", "asciifolding", "car, auto")).isNotSameAs(stage);
    assertThat(compileSynonyms("first", "lowercase", "car, van")).isNotSameAs(stage);
  }

  private static ChainAnalyzer.Stage<TokenStream> compileSynonyms(
      String analyzerName, String precedingType, String rule) {
    JsonNode definitions =
        Json.parseJson(
            """
            {"analyzer": {"%s": {"tokenizer": "standard", "filter": ["before", "slang"]}},
             "filter": {"before": {"type": "%s"}, "slang": {"type": "synonym_graph", "synonyms": ["%s"]}}}
            """
                .formatted(analyzerName, precedingType, rule));
    IndexAnalyzers analyzers =
        new IndexAnalyzers(
            new AnalysisSettings(definitions, 1, 3, IndexMetadata.LATEST_ANALYSIS_VERSION));
    return ((ChainAnalyzer) analyzers.getAnalyzer(analyzerName).analyzer())
        .getTokenFilters()
        .getLast();
  }
}
