package wulan.engine.analysis;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.Analyzer.TokenStreamComponents;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Reuses an analyzer's components on each thread, until they have analyzed a long text. Their
 * buffers never shrink, so each thread would otherwise keep several copies of its longest text.
 */
public final class ComponentReuse extends Analyzer.ReuseStrategy {
  static final ComponentReuse INSTANCE = new ComponentReuse();

  private static final int MAX_RETAINED_LENGTH = 8 << 10;

  /** The analyzers whose components {@link #runWithSameComponents} drops when its task ends. */
  private static final ScopedValue<List<Analyzer>> DEFERRED_ANALYZERS = ScopedValue.newInstance();

  private ComponentReuse() {}

  /** Runs {@code task}, during which an analyzer returns the same token stream for every text. */
  public static <T, X extends Throwable> T runWithSameComponents(ScopedValue.CallableOp<T, X> task)
      throws X {
    List<Analyzer> analyzers = new ArrayList<>(0);
    try {
      return ScopedValue.where(DEFERRED_ANALYZERS, analyzers).call(task);
    } finally {
      analyzers.forEach(analyzer -> INSTANCE.setStoredValue(analyzer, null));
    }
  }

  /** Returns the components of {@code analyzer}, whose strategy must be {@link #INSTANCE}. */
  static TokenStreamComponents createComponents(
      Analyzer analyzer, Consumer<Reader> source, TokenStream output) {
    CharTermAttribute term = output.addAttribute(CharTermAttribute.class);
    return new TokenStreamComponents(
        reader -> source.accept(new MeasuredReader(reader, analyzer, term)), output);
  }

  @Override
  public TokenStreamComponents getReusableComponents(Analyzer analyzer, String fieldName) {
    return (TokenStreamComponents) getStoredValue(analyzer);
  }

  @Override
  public void setReusableComponents(
      Analyzer analyzer, String fieldName, TokenStreamComponents components) {
    setStoredValue(analyzer, components);
  }

  /** The input of a tokenizer, which closes it with its token stream. */
  private static final class MeasuredReader extends CharFilter {
    private final Analyzer analyzer;
    private final CharTermAttribute term;
    private long characterCount;

    MeasuredReader(Reader input, Analyzer analyzer, CharTermAttribute term) {
      super(input);
      this.analyzer = analyzer;
      this.term = term;
    }

    @Override
    protected int correct(int offset) {
      return offset;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = input.read(buffer, offset, length);
      characterCount += Math.max(0, count);
      return count;
    }

    @Override
    public void close() throws IOException {
      if (Math.max(characterCount, term.buffer().length) > MAX_RETAINED_LENGTH) {
        if (!DEFERRED_ANALYZERS.isBound()) {
          INSTANCE.setStoredValue(analyzer, null);
        } else if (!DEFERRED_ANALYZERS.get().contains(analyzer)) {
          DEFERRED_ANALYZERS.get().add(analyzer);
        }
      }
      super.close();
    }
  }
}
