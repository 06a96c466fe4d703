package wulan.engine.highlight;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.queries.function.FunctionScoreQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.join.ToParentBlockJoinQuery;
import org.apache.lucene.search.uhighlight.FieldOffsetStrategy;
import org.apache.lucene.search.uhighlight.LabelledCharArrayMatcher;
import org.apache.lucene.search.uhighlight.MultiFieldsOffsetStrategy;
import org.apache.lucene.search.uhighlight.OffsetsEnum;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageScorer;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Highlight;
import wulan.engine.analysis.ComponentReuse;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Cancellation;
import wulan.engine.query.CombinedScoreQuery;
import wulan.engine.query.PhrasePrefixQuery;
import wulan.engine.query.QueryCompiler;
import wulan.engine.query.RankFeatureQuery;
import wulan.engine.query.RepeatingPhraseQuery;
import wulan.runtime.memory.TaskMemory;
import wulan.state.mapping.FieldType;

/** Highlights one field with Lucene's unified highlighter, by analyzing its source values. */
final class FieldHighlighting extends UnifiedHighlighter {
  /** Joins the values of a field, as Lucene expects. */
  static final char VALUE_SEPARATOR = MULTIVAL_SEP_CHAR;

  /** A passage with its initial arrays. */
  private static final int PASSAGE_BYTES = 256;

  /**
   * The worst passages are dropped once there are this many more than twice the requested count.
   */
  private static final int SURPLUS_PASSAGE_COUNT = 64;

  private final SchemaField field;
  private final Highlight.Field options;
  private final FragmentFormatter formatter;
  private final FragmentScanner scanner;
  private final FieldOffsetStrategy offsetStrategy;

  FieldHighlighting(IndexSchema schema, SchemaField field, Highlight.Field options, Query query) {
    super(createBuilder(schema.getIndexAnalyzer(), options));
    this.field = field;
    this.options = options;
    formatter = new FragmentFormatter(options);

    scanner =
        new FragmentScanner(
            options, options.fragmentCount() == 0 || field.getType() == FieldType.KEYWORD);
    List<FieldOffsetStrategy> strategies = new ArrayList<>();
    for (String path :
        Stream.concat(Stream.of(field.getPath()), options.matchedFields().stream())
            .distinct()
            .toList()) {
      strategies.add(
          getOffsetStrategy(
              OffsetSource.ANALYSIS, getHighlightComponents(path, query, extractTerms(query))));
    }
    offsetStrategy =
        strategies.size() == 1 ? strategies.getFirst() : new MultiFieldsOffsetStrategy(strategies);
  }

  List<String> findFragments(List<String> values) {
    String content = String.join(String.valueOf(VALUE_SEPARATOR), values);
    if (content.isEmpty()) {
      return List.of();
    }
    try {
      // Lucene requires one token stream for all values.
      List<Passage> passages =
          TaskMemory.runTask(
              () -> ComponentReuse.runWithSameComponents(() -> selectPassages(content)));
      return passages.isEmpty()
          ? formatter.formatLeadingText(content)
          : formatter.formatPassages(passages, content);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (RuntimeException exception) {
      throw QueryCompiler.translateFailure(exception);
    }
  }

  /** Returns the best passages, in the order of the response. */
  private List<Passage> selectPassages(String content) throws IOException {
    List<Passage> passages = new ArrayList<>();
    Cancellation cancellation = Cancellation.getCurrent();
    scanner.setContent(content);
    try (OffsetsEnum matches = offsetStrategy.getOffsetsEnum(null, 0, content)) {
      while (matches.nextPosition() && matches.startOffset() < content.length()) {
        cancellation.countSteps(CancellableTokenFilter.STEPS_PER_TOKEN);
        if (matches.endOffset() == matches.startOffset()
            && content.charAt(matches.startOffset()) == VALUE_SEPARATOR) {
          continue; // The token of an empty value is in no passage.
        }
        if (passages.isEmpty() || matches.startOffset() >= passages.getLast().getEndOffset()) {
          if (options.fragmentCount() > 0
              && passages.size() >= 2L * options.fragmentCount() + SURPLUS_PASSAGE_COUNT) {
            keepBestPassages(passages, content.length());
          }
          TaskMemory.reserveBytes(PASSAGE_BYTES);
          passages.add(scanner.createPassage(matches.startOffset()));
        }
        passages
            .getLast()
            .addMatch(
                matches.startOffset(), matches.endOffset(), matches.getTerm(), matches.freq());
      }
    }
    keepBestPassages(passages, content.length());
    if (!options.ordersByScore()) {
      passages.sort(Comparator.comparingInt(Passage::getStartOffset));
    }
    return passages;
  }

  /** Sorts {@code passages} stably by descending score, and drops those beyond the count. */
  private void keepBestPassages(List<Passage> passages, int contentLength) {
    PassageScorer scorer = getScorer(field.getPath());
    passages.forEach(passage -> passage.setScore(scorer.score(passage, contentLength)));
    passages.sort(Comparator.comparingDouble(passage -> -passage.getScore()));
    if (options.fragmentCount() > 0 && passages.size() > options.fragmentCount()) {
      List<Passage> droppedPassages = passages.subList(options.fragmentCount(), passages.size());
      TaskMemory.reserveBytes(-(long) PASSAGE_BYTES * droppedPassages.size());
      droppedPassages.clear();
    }
  }

  @Override
  protected Predicate<String> getFieldMatcher(String path) {
    return options.requiresFieldMatch() ? path::equals : _ -> true;
  }

  /**
   * A token counts for the first pattern that matches it. Lucene lists the patterns in a hash order
   * that differs between processes, so copies would select different passages.
   */
  @Override
  protected LabelledCharArrayMatcher[] getAutomata(
      String path, Query query, Set<HighlightFlag> flags) {
    return Stream.of(super.getAutomata(path, query, flags))
        .sorted(Comparator.comparing(LabelledCharArrayMatcher::getLabel))
        .toArray(LabelledCharArrayMatcher[]::new);
  }

  @Override
  protected @Nullable Collection<Query> preSpanQueryRewrite(Query query) {
    Query unwrapped = unwrapQuery(query);
    return unwrapped == null ? null : List.of(unwrapped);
  }

  /**
   * Returns what to highlight instead of a query that Lucene's highlighters do not know, or null.
   */
  static @Nullable Query unwrapQuery(Query query) {
    return switch (query) {
      case PhrasePrefixQuery phrase -> phrase.toSpanQuery();
      case RepeatingPhraseQuery phrase -> phrase.getQuery();
      case CombinedScoreQuery functionScore -> functionScore.getQuery();
      case FunctionScoreQuery functionScore -> functionScore.getWrappedQuery();
      case ToParentBlockJoinQuery nested -> nested.getChildQuery();
      // Its rewrite reads a column, which the highlighter's index of one text lacks.
      case RankFeatureQuery _ -> MatchNoDocsQuery.INSTANCE;
      default -> null;
    };
  }

  private static Builder createBuilder(Analyzer analyzer, Highlight.Field options) {

    return builderWithoutSearcher(
            OffsetLimitAnalyzer.limitAnalyzer(analyzer, options.maxAnalyzerOffset()))
        .withWeightMatches(false);
  }
}
