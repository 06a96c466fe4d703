package wulan.engine.document;

import java.io.IOException;
import org.apache.lucene.document.Field;
import wulan.engine.analysis.TermSource;
import wulan.runtime.regex.StepBudget;

/** A value of a text field, which can produce its terms without a token stream. */
public final class AnalyzedField extends Field {
  private final SchemaField field;

  AnalyzedField(SchemaField field, String text) {
    super(field.getPath(), text, field.postingsType);
    this.field = field;
  }

  /** Passes on the tokens, and returns the position increment before the field's next value. */
  public long emitTerms(TermSource.TermConsumer consumer) throws IOException {
    long gap = field.getPositionIncrementGap();
    TermSource terms = field.getIndexAnalyzer().terms();
    if (field.getIndexAnalyzer().knownIndexable().test(stringValue())) {
      return gap + terms.emitTerms(stringValue(), consumer);
    }
    return gap
        + StepBudget.runInStoredScope(
            field.analyzers.getValidatedTextOrigin(),
            () -> terms.emitTerms(stringValue(), consumer));
  }
}
