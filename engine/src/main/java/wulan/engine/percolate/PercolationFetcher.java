package wulan.engine.percolate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Highlight;
import wulan.engine.document.IndexSchema;
import wulan.engine.highlight.Highlighter;
import wulan.runtime.Json;
import wulan.runtime.memory.ResponseBudget;

/** Adds to a hit which documents its saved search has matched, and their highlighted fragments. */
public final class PercolationFetcher {
  private static final String SLOT_FIELD = "_percolator_document_slot";

  private PercolationFetcher() {}

  /**
   * {@code doc} is relative to {@code leaf}. With several {@code queries}, each key has a name. The
   * highlights count in {@code budget}.
   */
  public static void addExtras(
      List<PercolateQuery> queries,
      @Nullable Highlight highlight,
      LeafReaderContext leaf,
      int doc,
      ResponseBudget budget,
      ObjectNode extras)
      throws IOException {
    for (PercolateQuery query : queries) {
      SavedQuery saved = query.findSavedQuery(leaf, doc);
      PercolatedDocuments percolated = query.getDocuments();
      List<Integer> slots =
          saved == null ? List.of() : percolated.findMatches(saved, false).slots();
      if (saved == null || slots.isEmpty()) {
        continue;
      }
      String name = query.getRequest().name();
      slots.forEach(
          extras
                  .withObjectProperty("fields")
                  .putArray(queries.size() == 1 ? SLOT_FIELD : SLOT_FIELD + "_" + name)
              ::add);
      if (highlight == null) {
        continue;
      }
      List<JsonNode> documents = query.getRequest().documents();
      // Only the last schema is retained, because each document can have its own.
      IndexSchema lastSchema = null;
      Highlighter highlighter = null;
      for (int slot : slots) {
        IndexSchema schema = percolated.getSchema(slot);
        if (highlighter == null || schema != lastSchema) {
          lastSchema = schema;
          highlighter =
              new Highlighter(highlight, saved.getQuery(), percolated.createCompiler(schema), null);
        }
        String prefix =
            (queries.size() == 1 ? "" : name + "_") + (documents.size() == 1 ? "" : slot + "_");
        addHighlights(highlighter.highlightFields(documents.get(slot)), prefix, budget, extras);
      }
    }
  }

  private static void addHighlights(
      Map<String, List<String>> fragmentsByField,
      String prefix,
      ResponseBudget budget,
      ObjectNode extras) {
    fragmentsByField.forEach(
        (field, fragments) -> {
          String key = prefix + field;
          budget.reserveBytes(key.length() + fragments.stream().mapToLong(String::length).sum());
          extras.withObjectProperty("highlight").set(key, Json.MAPPER.valueToTree(fragments));
        });
  }
}
