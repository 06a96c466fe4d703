package wulan.master.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.IndexUuid;
import wulan.state.settings.Settings;

class AnalysisUpdateTest {
  @ParameterizedTest
  @CsvSource({
    "text, analyzer, filter",
    "text, analyzer, char_filter",
    "search_as_you_type, analyzer, filter",
    "keyword, normalizer, filter"
  })
  void refusesAChangeOfAComponentThatAStringLists(String type, String chainKind, String kind) {
    ModelMaster master = new ModelMaster(1);
    IndexUuid index =
        master.createIndex(
            "cars",
            Settings.EMPTY.withSetting(
                "index.analysis." + chainKind + ".a." + kind, "first, second"),
            "{\"properties\":{\"title\":{\"type\":\"%s\",\"%s\":\"a\"}}}"
                .formatted(type, chainKind));

    master.putIndexSetting(index, "index.analysis." + kind + ".third.type", "trim");
    assertThatThrownBy(
            () -> master.putIndexSetting(index, "index.analysis." + kind + ".second.type", "trim"))
        .hasMessageContaining("a mapped field is indexed with it");
  }
}
