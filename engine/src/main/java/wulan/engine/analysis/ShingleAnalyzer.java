package wulan.engine.analysis;

import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.shingle.FixedShingleFilter;
import org.jspecify.annotations.Nullable;

/** Joins each run of a fixed number of another analyzer's tokens into one token. */
public final class ShingleAnalyzer extends AnalyzerWrapper {
  private final Analyzer delegate;
  private final int shingleSize;
  private volatile @Nullable Analyzer analyzerWithoutSynonyms;

  private ShingleAnalyzer(Analyzer delegate, int shingleSize) {
    super(ComponentReuse.INSTANCE);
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
        base.hasDistinctPositions(),
        base.positionIncrementGap());
  }

  /** Returns the chain that {@code analyzer} is or wraps, or null for a language analyzer. */
  static @Nullable ChainAnalyzer findChain(Analyzer analyzer) {
    Analyzer base = analyzer instanceof ShingleAnalyzer shingles ? shingles.delegate : analyzer;
    return base instanceof ChainAnalyzer chain ? chain : null;
  }

  /** Returns {@code analyzer} without the synonym filters of its {@link #findChain chain}. */
  static Analyzer removeSynonyms(Analyzer analyzer) {
    ChainAnalyzer chain = findChain(analyzer);
    if (chain == null || !(analyzer instanceof ShingleAnalyzer shingles)) {
      return chain == null ? analyzer : chain.removeSynonyms();
    }
    Analyzer variant = shingles.analyzerWithoutSynonyms;
    if (variant == null) {
      variant = new ShingleAnalyzer(chain.removeSynonyms(), shingles.shingleSize);
      shingles.analyzerWithoutSynonyms = variant;
    }
    return variant;
  }

  @Override
  protected Analyzer getWrappedAnalyzer(String fieldName) {
    return delegate;
  }

  @Override
  protected TokenStreamComponents wrapComponents(
      String fieldName, TokenStreamComponents components) {
    return ComponentReuse.createComponents(
        this,
        components.getSource(),
        new FixedShingleFilter(components.getTokenStream(), shingleSize, " ", ""));
  }
}
