package wulan.engine.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.query.Query;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

class FieldComparisonTest {
  private static final String MAPPING =
      """
      {"properties": {
        "city": {"type": "keyword", "normalizer": "lowercase"},
        "plain": {"type": "text"},
        "searched": {"type": "text", "analyzer": "standard", "search_analyzer": "expanding"},
        "indexed": {"type": "text", "analyzer": "expanding"}}}
      """;

  @ParameterizedTest
  @CsvSource({
    "4, city, false",
    "4, plain, false",
    "4, searched, false",
    "4, indexed, true",
    "3, plain, true",
    "5, indexed, false"
  })
  void analysisVersion5ChangesOnlyFieldsWithIndexedSynonyms(
      int sourceVersion, String field, boolean differs) {
    FieldComparison comparison =
        new FieldComparison(createIndex(sourceVersion), createIndex(5), false);

    assertThat(comparison.findDifference(new Query.Term(field, "bali", false)))
        .isEqualTo(differs ? "the field [" + field + "] has another analysis" : null);
  }

  @Test
  void acceptsAnUndecidableFilterOnlyForARestoreWithEqualSimilarities() {
    Query filter = new Query.Prefix("plain", "bal", false, "top_terms_3");
    IndexMetadata index = createIndex(5);
    IndexMetadata changed =
        index.withSettings(
            index.settings().withSetting("index.similarity.default.type", "boolean"));

    assertThat(new FieldComparison(index, index, true).findDifference(filter)).isNull();
    assertThat(new FieldComparison(index, changed, true).findDifference(filter))
        .contains("similarity");
    assertThat(new FieldComparison(index, index, false).findDifference(filter))
        .contains("other documents");
  }

  private static IndexMetadata createIndex(int analysisVersion) {
    Settings settings =
        Settings.EMPTY
            .withSetting("index.analysis.filter.words.type", "synonym")
            .withSetting("index.analysis.filter.words.synonyms", "hp, telepon genggam")
            .withSetting("index.analysis.analyzer.expanding.tokenizer", "standard")
            .withSetting("index.analysis.analyzer.expanding.filter", "words");
    return new IndexMetadata(
        new IndexUuid(analysisVersion),
        "listings",
        1,
        0,
        settings,
        Mapping.parseDefinition(Json.parseJson(MAPPING)),
        new TreeMap<>(),
        analysisVersion);
  }
}
