package wulan.engine.highlight;

import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.miscellaneous.LimitTokenOffsetFilter;
import org.jspecify.annotations.Nullable;

/** Drops the tokens of a value that start after an offset. */
final class OffsetLimitAnalyzer extends AnalyzerWrapper {
  private final Analyzer analyzer;
  private final int maxOffset;

  private OffsetLimitAnalyzer(Analyzer analyzer, int maxOffset) {
    super(PER_FIELD_REUSE_STRATEGY);
    this.analyzer = analyzer;
    this.maxOffset = maxOffset;
  }

  /** Returns {@code analyzer} itself if {@code maxOffset} is null. */
  static Analyzer limitAnalyzer(Analyzer analyzer, @Nullable Integer maxOffset) {
    return maxOffset == null ? analyzer : new OffsetLimitAnalyzer(analyzer, maxOffset);
  }

  @Override
  protected Analyzer getWrappedAnalyzer(String fieldName) {
    return analyzer;
  }

  @Override
  protected TokenStreamComponents wrapComponents(
      String fieldName, TokenStreamComponents components) {
    return new TokenStreamComponents(
        components.getSource(), new LimitTokenOffsetFilter(components.getTokenStream(), maxOffset));
  }
}
