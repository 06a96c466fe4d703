package wulan.engine.analysis;

import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.shingle.FixedShingleFilter;

/** Joins each run of a fixed number of another analyzer's tokens into one token. */
public final class ShingleAnalyzer extends AnalyzerWrapper {
  private final Analyzer delegate;
  private final int shingleSize;

  private ShingleAnalyzer(Analyzer delegate, int shingleSize) {
    super(GLOBAL_REUSE_STRATEGY);
    this.delegate = delegate;
    this.shingleSize = shingleSize;
  }

  /** Returns {@code base} itself if {@code shingleSize} is 1. */
  public static NamedAnalyzer addShingles(NamedAnalyzer base, int shingleSize) {
    if (shingleSize == 1) {
      return base;
    }
    Analyzer analyzer = new ShingleAnalyzer(base.analyzer(), shingleSize);
    return new NamedAnalyzer(
        base.name() + "/" + shingleSize + "gram",
        analyzer,
        TermSource.wrapAnalyzer(analyzer),
        false,
        _ -> false,
        base.expansionFactor() * shingleSize,
        base.positionIncrementGap());
  }

  @Override
  protected Analyzer getWrappedAnalyzer(String fieldName) {
    return delegate;
  }

  @Override
  protected TokenStreamComponents wrapComponents(
      String fieldName, TokenStreamComponents components) {
    return new TokenStreamComponents(
        components.getSource(),
        new FixedShingleFilter(components.getTokenStream(), shingleSize, " ", ""));
  }
}
