package wulan.engine.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.Collections;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;
import wulan.api.search.FetchOptions.ScriptField;
import wulan.engine.query.DocumentScript;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.memory.TaskMemory;
import wulan.script.JsonValues;
import wulan.script.ScriptFailures;
import wulan.script.compiler.ScriptContext;
import wulan.script.library.TypedArray;

/** Computes one of the {@code script_fields} of hits. Not thread-safe. */
final class ScriptFieldFetcher {
  /** A tree of small values takes up to this many times the heap of its JSON. */
  private static final int TREE_SIZE_FACTOR = 16;

  private final ScriptField field;
  private final DocumentScript script;
  private final DocumentScript.Evaluator evaluator;

  ScriptFieldFetcher(ScriptField field, QueryCompiler compiler) {
    this.field = field;
    script = new DocumentScript(field.script(), ScriptContext.FIELD, compiler);
    evaluator = script.createEvaluator();
  }

  boolean readsSource() {
    return script.readsSource();
  }

  /**
   * {@code source} is that of {@code doc}; it is null unless some field {@link #readsSource}. The
   * values count in {@code budget}.
   */
  void addField(
      LeafReader reader,
      int doc,
      byte @Nullable [] source,
      ResponseBudget budget,
      ObjectNode extras) {
    try {
      JsonNode values = TaskMemory.runTask(() -> computeValues(reader, doc, source));
      if (!values.isEmpty()) {
        budget.reserveBytes(Json.estimateBytes(values));
        extras.withObjectProperty("fields").set(field.name(), values);
      }
    } catch (WulanException failure) {
      if (!field.ignoresFailure() || !failure.hasType(ScriptFailures.TYPE)) {
        throw failure;
      }
    } finally {
      if (readsSource()) {
        // The task that has counted the parsed source has ended.
        evaluator.getRunner().setParam("_source", null);
      }
    }
  }

  private JsonNode computeValues(LeafReader reader, int doc, byte @Nullable [] source) {
    JsonValues converter = new JsonValues();
    if (source != null && readsSource()) {
      evaluator.getRunner().setParam("_source", converter.parseSource(source));
    }
    byte[] json =
        evaluator
            .bindSegment(reader)
            .computeValue(
                doc,
                0,
                (execution, result) ->
                    converter.writeJson(
                        execution,
                        result instanceof Collection && !(result instanceof TypedArray)
                            ? result
                            : Collections.singletonList(result)));
    TaskMemory.reserveBytes((long) TREE_SIZE_FACTOR * json.length);
    return Json.parseJson(json);
  }
}
