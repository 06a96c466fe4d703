package wulan.engine.highlight;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.highlight.Fragmenter;
import org.apache.lucene.search.highlight.InvalidTokenOffsetsException;
import org.apache.lucene.search.highlight.NullFragmenter;
import org.apache.lucene.search.highlight.QueryScorer;
import org.apache.lucene.search.highlight.SimpleFragmenter;
import org.apache.lucene.search.highlight.SimpleHTMLFormatter;
import org.apache.lucene.search.highlight.SimpleSpanFragmenter;
import org.apache.lucene.search.highlight.TextFragment;
import org.apache.lucene.search.highlight.WeightedSpanTerm;
import org.apache.lucene.search.highlight.WeightedSpanTermExtractor;
import wulan.api.query.Highlight;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Cancellation;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.WulanException;

/** Highlights one field with Lucene's original highlighter, value by value. Not thread-safe. */
final class PlainHighlighting {
  private final String path;
  private final Highlight.Field options;
  private final Analyzer analyzer;
  private final org.apache.lucene.search.highlight.Highlighter highlighter;
  private final QueryScorer scorer;
  private int matchCount;

  PlainHighlighting(IndexSchema schema, SchemaField field, Highlight.Field options, Query query) {
    this.path = field.getPath();
    this.options = options;
    analyzer =
        OffsetLimitAnalyzer.limitAnalyzer(schema.getIndexAnalyzer(), options.maxAnalyzerOffset());
    scorer =
        new QueryScorer(query, options.requiresFieldMatch() ? path : null) {
          @Override
          protected WeightedSpanTermExtractor newTermExtractor(String defaultField) {
            return new TermExtractor();
          }
        };
    SimpleHTMLFormatter formatter =
        new SimpleHTMLFormatter(options.getPreTag(), options.getPostTag());
    highlighter =
        new org.apache.lucene.search.highlight.Highlighter(
            (text, group) -> {
              if (group.getTotalScore() > 0) {
                Cancellation.getCurrent().countSteps(CancellableTokenFilter.STEPS_PER_TOKEN);
                TagBudget.checkMatchCount(options, ++matchCount);
              }
              return formatter.highlightTerm(text, group);
            },
            new FragmentEncoder(options),
            scorer);
    highlighter.setMaxDocCharsToAnalyze(Integer.MAX_VALUE);
  }

  List<String> findFragments(List<String> values) {
    matchCount = 0;
    try {
      List<TextFragment> fragments = new ArrayList<>();
      for (String value : values) {
        // Lucene allocates the requested count, and a value has at most one fragment per character.
        int maxCount = Math.max(1, Math.min(options.fragmentCount(), value.length()));
        highlighter.setTextFragmenter(createFragmenter());
        try (TokenStream tokens = new CancellableTokenFilter(analyzer.tokenStream(path, value))) {
          for (TextFragment fragment :
              highlighter.getBestTextFragments(tokens, value, false, maxCount)) {
            if (fragment != null && fragment.getScore() > 0) {
              fragments.add(fragment);
            }
          }
        }
      }
      if (fragments.isEmpty()) {
        return values.isEmpty() ? List.of() : findLeadingText(values.getFirst());
      }
      if (options.ordersByScore()) {
        fragments.sort(Comparator.comparingDouble(fragment -> -fragment.getScore()));
      }
      return fragments.stream()
          .limit(options.fragmentCount() == 0 ? fragments.size() : options.fragmentCount())
          .map(TextFragment::toString)
          .toList();
    } catch (InvalidTokenOffsetsException exception) {
      throw WulanException.createIllegalArgument(
          "the [plain] highlighter cannot use the token offsets of field ["
              + path
              + "]: "
              + exception.getMessage());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (RuntimeException exception) {
      throw QueryCompiler.translateFailure(exception);
    }
  }

  /**
   * Each value needs its own fragmenter: after a phrase that ends a value, Lucene's span fragmenter
   * would not split the next value before that position.
   */
  private Fragmenter createFragmenter() {
    if (options.fragmentCount() == 0) {
      return new NullFragmenter();
    }
    return options.fragmenter() == Highlight.Fragmenter.SIMPLE
        ? new SimpleFragmenter(options.fragmentSize())
        : new SimpleSpanFragmenter(scorer, options.fragmentSize());
  }

  /** Returns the text up to the last token that ends within {@code no_match_size} characters. */
  private List<String> findLeadingText(String value) throws IOException {
    int end = 0;
    try (TokenStream tokens = new CancellableTokenFilter(analyzer.tokenStream(path, value))) {
      OffsetAttribute offset = tokens.addAttribute(OffsetAttribute.class);
      tokens.reset();
      while (tokens.incrementToken() && offset.endOffset() <= options.noMatchSize()) {
        end = offset.endOffset();
      }
      tokens.end();
    }
    String text = value.substring(0, end);
    return end == 0 ? List.of() : List.of(new FragmentEncoder(options).encodeText(text));
  }

  private static final class TermExtractor extends WeightedSpanTermExtractor {
    @Override
    protected void extract(Query query, float boost, Map<String, WeightedSpanTerm> terms)
        throws IOException {
      Query unwrapped = FieldHighlighting.unwrapQuery(query);
      if (unwrapped == null) {
        super.extract(query, boost, terms);
      } else {
        extract(unwrapped, boost, terms);
      }
    }
  }
}
