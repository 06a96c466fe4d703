package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import wulan.api.document.AnalyzeRequest;
import wulan.engine.analysis.AnalysisReport;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.engineapi.document.TextAnalyzer;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.Settings;

/** Serves {@code _analyze} from the schema of an index. Thread-safe. */
public final class SchemaTextAnalyzer implements TextAnalyzer {
  private final IndexSchemas schemas;

  public SchemaTextAnalyzer(IndexSchemas schemas) {
    this.schemas = schemas;
  }

  @Override
  public JsonNode analyzeText(@Nullable IndexMetadata index, AnalyzeRequest request) {
    IndexAnalyzers analyzers = schemas.getAnalyzers(index);
    return StepBudget.runInRequestScope(() -> buildReport(index, analyzers, request));
  }

  private JsonNode buildReport(
      @Nullable IndexMetadata index, IndexAnalyzers analyzers, AnalyzeRequest request) {
    Settings settings = index == null ? Settings.EMPTY : index.settings();
    AnalysisReport report =
        new AnalysisReport(
            analyzers, request, IndexSettings.MAX_ANALYZED_TOKEN_COUNT.getValue(settings));
    if (request.field() == null) {
      return report.analyzeWithComponents();
    }
    if (index == null) {
      throw WulanException.createIllegalArgument(
          "analysis based on a specific field requires an index");
    }
    SchemaField field = schemas.getSchema(index).findField(request.field());
    if (field == null
        || request.analyzer() != null
        || request.tokenizer() != null
        || request.normalizer() != null) {
      return report.analyzeWithComponents();
    }
    if (!field.getType().isString()) {
      throw WulanException.createIllegalArgument(
          "Can't process field ["
              + request.field()
              + "], Analysis requests are only supported on tokenized fields");
    }
    return report.analyzeWith(field.getIndexAnalyzer(), field.getPositionIncrementGap());
  }
}
