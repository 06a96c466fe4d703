package wulan.engine.highlight;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.join.ToParentBlockJoinQuery;
import org.apache.lucene.search.uhighlight.CustomSeparatorBreakIterator;
import org.apache.lucene.search.uhighlight.FieldHighlighter;
import org.apache.lucene.search.uhighlight.Passage;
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
  private final FieldHighlighter fieldHighlighter;

  FieldHighlighting(IndexSchema schema, SchemaField field, Highlight.Field options, Query query) {
    super(createBuilder(schema.getIndexAnalyzer(), field, options));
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
    int passageCount =
        options.fragmentCount() == 0 ? 10_000 : Math.min(options.fragmentCount(), 10_000);
    fieldHighlighter =
        getFieldHighlighter(field.getPath(), query, extractTerms(query), passageCount);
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
    try {
      Passage[] passages = (Passage[]) fieldHighlighter.highlightFieldForDoc(null, 0, content);
      return passages == null
          ? formatter.formatLeadingText(content)
          : formatter.formatPassages(passages, content);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (RuntimeException exception) {
      throw QueryCompiler.translateFailure(exception);
    }
  }

  @Override
  protected OffsetSource getOffsetSource(String path) {
    return OffsetSource.ANALYSIS;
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

  private static Builder createBuilder(
      Analyzer analyzer, SchemaField field, Highlight.Field options) {
    Integer maxOffset = options.maxAnalyzerOffset();
    return builderWithoutSearcher(
            maxOffset == null ? analyzer : new OffsetLimitAnalyzer(analyzer, maxOffset))
        .withFieldMatcher(options.requiresFieldMatch() ? field.getPath()::equals : _ -> true)
        .withWeightMatches(false)
        .withPassageRelevancyOverSpeed(false)
        .withMaxNoHighlightPassages(0)
        .withFormatter(FragmentFormatter.PASSAGE_COLLECTOR)
        .withBreakIterator(() -> createBreakIterator(field, options));
  }

  private static BreakIterator createBreakIterator(SchemaField field, Highlight.Field options) {
    Locale locale = Locale.forLanguageTag(options.boundaryLocale());
    if (options.fragmentCount() == 0 || field.getType() == FieldType.KEYWORD) {
      return new CustomSeparatorBreakIterator(VALUE_SEPARATOR);
    } else if (options.boundaryScanner() == Highlight.BoundaryScanner.WORD) {
      return BreakIterator.getWordInstance(locale);
    }
    return options.fragmentSize() == 0
        ? BreakIterator.getSentenceInstance(locale)
        : new BoundedSentenceIterator(locale, options.fragmentSize());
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
