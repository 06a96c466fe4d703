package wulan.engine.highlight;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.join.ToParentBlockJoinQuery;
import org.apache.lucene.search.uhighlight.FieldOffsetStrategy;
import org.apache.lucene.search.uhighlight.MultiFieldsOffsetStrategy;
import org.apache.lucene.search.uhighlight.OffsetsEnum;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageScorer;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Highlight;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.query.CombinedScoreQuery;
import wulan.engine.query.PhrasePrefixQuery;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;

/** Highlights one field with Lucene's unified highlighter, by analyzing its source values. */
final class FieldHighlighting extends UnifiedHighlighter {
  /** Joins the values of a field, as Lucene expects. */
  static final char VALUE_SEPARATOR = MULTIVAL_SEP_CHAR;

  private static final int MAX_ANALYZED_LENGTH = 1_000_000;

  private final List<String> sourcePaths = new ArrayList<>();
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
    FieldMapping mapping = field.getMapping();
    String sourcePath = mapping.multiField() ? mapping.getParentPath() : field.getPath();
    sourcePaths.add(sourcePath);
    for (FieldMapping other : schema.getMapping().fields().values()) {
      if (other.getList("copy_to").contains(sourcePath)) {
        sourcePaths.add(other.path());
      }
    }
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

  List<String> findFragments(JsonNode source) {
    List<String> values = new ArrayList<>();
    sourcePaths.forEach(path -> collectValues(source, path, values));
    String content = String.join(String.valueOf(VALUE_SEPARATOR), values);
    if (options.maxAnalyzerOffset() == null && content.length() > MAX_ANALYZED_LENGTH) {
      throw WulanException.illegalArgument(
          "The length of field ["
              + field.getPath()
              + "] exceeds ["
              + MAX_ANALYZED_LENGTH
              + "], the maximum for highlighting; set [max_analyzer_offset]");
    }
    if (content.isEmpty()) {
      return List.of();
    }
    try {
      List<Passage> passages = selectPassages(content);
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
    scanner.setContent(content);
    try (OffsetsEnum matches = offsetStrategy.getOffsetsEnum(null, 0, content)) {
      while (matches.nextPosition() && matches.startOffset() < content.length()) {
        if (passages.isEmpty() || matches.startOffset() >= passages.getLast().getEndOffset()) {
          passages.add(scanner.createPassage(matches.startOffset()));
        }
        passages
            .getLast()
            .addMatch(
                matches.startOffset(), matches.endOffset(), matches.getTerm(), matches.freq());
      }
    }
    PassageScorer scorer = getScorer(field.getPath());
    passages.forEach(passage -> passage.setScore(scorer.score(passage, content.length())));
    passages.sort(Comparator.comparingDouble(passage -> -passage.getScore()));
    if (options.fragmentCount() > 0 && passages.size() > options.fragmentCount()) {
      passages.subList(options.fragmentCount(), passages.size()).clear();
    }
    if (!options.ordersByScore()) {
      passages.sort(Comparator.comparingInt(Passage::getStartOffset));
    }
    return passages;
  }

  @Override
  protected Predicate<String> getFieldMatcher(String path) {
    return options.requiresFieldMatch() ? path::equals : _ -> true;
  }

  @Override
  protected @Nullable Collection<Query> preSpanQueryRewrite(Query query) {
    return switch (query) {
      case PhrasePrefixQuery phrase -> List.of(phrase.toSpanQuery());
      case CombinedScoreQuery functionScore -> List.of(functionScore.getQuery());
      case ToParentBlockJoinQuery nested -> List.of(nested.getChildQuery());
      default -> null;
    };
  }

  private static Builder createBuilder(Analyzer analyzer, Highlight.Field options) {
    Integer maxOffset = options.maxAnalyzerOffset();
    return builderWithoutSearcher(
            maxOffset == null ? analyzer : new OffsetLimitAnalyzer(analyzer, maxOffset))
        .withWeightMatches(false);
  }

  /** Adds the scalars at a dotted path, whether the source nests objects or uses dotted keys. */
  private static void collectValues(JsonNode node, String path, List<String> values) {
    if (node.isArray()) {
      node.forEach(element -> collectValues(element, path, values));
    } else if (path.isEmpty() && node.isValueNode() && !node.isNull()) {
      values.add(node.asText());
    } else if (node.isObject() && !path.isEmpty()) {
      for (int end = 1; end <= path.length(); end++) {
        JsonNode child =
            end == path.length() || path.charAt(end) == '.'
                ? node.get(path.substring(0, end))
                : null;
        if (child != null) {
          collectValues(child, path.substring(Math.min(end + 1, path.length())), values);
        }
      }
    }
  }
}
