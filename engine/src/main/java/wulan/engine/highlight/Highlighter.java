package wulan.engine.highlight;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.Query;
import wulan.api.query.Highlight;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.Wildcards;
import wulan.state.mapping.FieldType;

/** Highlights the matches of one query in the sources of one index. Used by one thread. */
public final class Highlighter {
  private final Map<String, FieldHighlighting> highlightersByField = new LinkedHashMap<>();

  /** Throws a 400 if a query does not fit the mapping. */
  public Highlighter(Highlight highlight, wulan.api.query.Query query, QueryCompiler compiler) {
    IndexSchema schema = compiler.getSchema();
    Query compiled = compiler.compile(query);
    for (Highlight.Field options : highlight.fields()) {
      Query fieldQuery = options.query() == null ? compiled : compiler.compile(options.query());
      for (SchemaField field : schema.findFields(options.pattern())) {
        if (field.getType() == FieldType.TEXT || field.getType() == FieldType.KEYWORD) {
          String name =
              Wildcards.isPattern(options.pattern()) ? field.getPath() : options.pattern();
          highlightersByField.put(name, new FieldHighlighting(schema, field, options, fieldQuery));
        }
      }
    }
  }

  /** Returns the fragments of each field that has any. */
  public Map<String, List<String>> highlight(JsonNode source) {
    Map<String, List<String>> fragmentsByField = new LinkedHashMap<>();
    highlightersByField.forEach(
        (name, highlighter) -> {
          List<String> fragments = highlighter.findFragments(source);
          if (!fragments.isEmpty()) {
            fragmentsByField.put(name, fragments);
          }
        });
    return fragmentsByField;
  }
}
