package wulan.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeMap;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.ParallelLeafReader;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import wulan.api.script.Script;
import wulan.api.search.FetchOptions.ScriptField;
import wulan.engine.document.IndexSchemas;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.memory.MemoryBudgets;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** An evaluator keeps no large value after the run that has counted its memory. */
class ScriptRetentionTest {
  @Test
  void dropsTheParsedSource() throws Exception {
    assertThat(runScriptField("params._source.price"))
        .extracting("evaluator.runner.variables.params", InstanceOfAssertFactories.MAP)
        .containsEntry("_source", null);
  }

  @Test
  void cachesNoLongFieldName() throws Exception {
    assertThat(runScriptField("doc.containsKey('" + "a".repeat(1000) + "')"))
        .extracting("evaluator.fields.cachedNames", InstanceOfAssertFactories.ARRAY)
        .containsOnlyNulls();
  }

  private static ScriptFieldFetcher runScriptField(String source) throws Exception {
    IndexMetadata index =
        new IndexMetadata(
            new IndexUuid(1), "listings", 1, 0, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>());
    ScriptFieldFetcher fetcher =
        new ScriptFieldFetcher(
            new ScriptField("result", new Script(source, null), false),
            new QueryCompiler(index, new IndexSchemas().getSchema(index), 0));
    try (LeafReader reader = new ParallelLeafReader()) {
      fetcher.addField(
          reader,
          0,
          "{\"price\":1}".getBytes(UTF_8),
          new MemoryBudgets().createResponseBudget(),
          Json.createObject());
    }
    return fetcher;
  }
}
