package wulan.engine.highlight;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourcePaths;
import wulan.api.query.Highlight;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.FailureKind;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexSettings;

/** Highlights the matches of one query in the sources of one index. Used by one thread. */
public final class Highlighter {

  private final Map<String, Function<JsonNode, List<String>>> highlightersByField =
      new LinkedHashMap<>();

  private final List<String> sourcePaths = new ArrayList<>();

  /** Throws a 400 if a query does not fit the mapping. */
  public Highlighter(
      Highlight highlight,
      wulan.api.query.Query query,
      QueryCompiler compiler,
      @Nullable String nestedPath) {
    IndexSchema schema = compiler.getSchema();
    Query compiled = compiler.compileQuery(query, nestedPath);
    for (Highlight.Field options : highlight.fields()) {
      Query fieldQuery =
          options.query() == null ? compiled : compiler.compileQuery(options.query(), nestedPath);
      for (Map.Entry<String, SchemaField> match :
          schema.findFieldsByName(options.pattern()).entrySet()) {
        SchemaField field = match.getValue();
        if (options.type() == Highlight.Type.FVH
            && !"with_positions_offsets".equals(field.getMapping().findString("term_vector"))) {
          if (!Wildcards.isPattern(options.pattern())) {
            throw WulanException.createIllegalArgument(
                "the field ["
                    + field.getPath()
                    + "] should be indexed with term vector with position offsets to be used with fast vector highlighter");
          }
        } else if (field.getType().isString()) {
          sourcePaths.addAll(schema.listSourcePaths(field));
          highlightersByField.put(
              match.getKey(), createHighlighter(schema, field, options, fieldQuery));
        }
      }
    }
  }

  /** Returns the paths of a source that {@link #highlightFields} reads. */
  public List<String> getSourcePaths() {
    return sourcePaths;
  }

  /** Returns the fragments of each field that has any. */
  public Map<String, List<String>> highlightFields(JsonNode source) {
    Map<String, List<String>> fragmentsByField = new LinkedHashMap<>();
    try (ResponseBudget budget = MemoryBudgets.getCurrent().createResponseBudget()) {
      highlightersByField.forEach(
          (name, highlighter) -> {
            List<String> fragments = highlighter.apply(source);
            if (!fragments.isEmpty()) {
              budget.reserveBytes(fragments.stream().mapToLong(String::length).sum());
              fragmentsByField.put(name, fragments);
            }
          });
    }
    return fragmentsByField;
  }

  private static Function<JsonNode, List<String>> createHighlighter(
      IndexSchema schema, SchemaField field, Highlight.Field options, Query query) {
    List<String> fieldPaths = schema.listSourcePaths(field);
    UnaryOperator<List<String>> fragmentFinder =
        switch (options.type()) {
          case UNIFIED -> new FieldHighlighting(schema, field, options, query)::findFragments;
          case PLAIN -> new PlainHighlighting(schema, field, options, query)::findFragments;
          case FVH -> new VectorHighlighting(schema, field, options, query)::findFragments;
        };
    int maxLength = IndexSettings.MAX_HIGHLIGHTED_LENGTH.getValue(schema.getSettings());
    int ignoreAbove = field.getMapping().getInt("ignore_above", Integer.MAX_VALUE);
    StepBudget.Origin fieldOrigin = schema.getTextOrigin(field);
    return source -> {
      List<String> values = SourcePaths.findTexts(source, fieldPaths);
      values.removeIf(value -> value.length() > ignoreAbove);
      long length = values.stream().mapToLong(String::length).sum();
      if (options.maxAnalyzerOffset() == null && length > maxLength) {
        throw WulanException.createIllegalArgument(
            "The length of field ["
                + field.getPath()
                + "] exceeds ["
                + maxLength
                + "], the maximum for highlighting; set [max_analyzer_offset] or raise [index.highlight.max_analyzed_offset]");
      }
      // No primary has run the analysis of a part of a value, or that of another field.
      boolean repeatsIndexing =
          options.maxAnalyzerOffset() == null
              && options.matchedFields().isEmpty()
              && values.stream()
                  .allMatch(value -> value.indexOf(FieldHighlighting.VALUE_SEPARATOR) < 0);
      StepBudget.Origin origin =
          repeatsIndexing ? fieldOrigin : schema.getAnalyzers().getStoredTextOrigin();
      Supplier<List<String>> task =
          () ->
              TaskMemory.runTask(
                  () -> StepBudget.runInStoredScope(origin, () -> fragmentFinder.apply(values)));
      try {
        return task.get();
      } catch (WulanException failure) {
        if (failure.getKind() != FailureKind.INVALID_REQUEST
            || !values.removeIf(value -> field.skipsStoredText(value, origin))) {
          throw failure;
        }
        return task.get();
      }
    };
  }
}
