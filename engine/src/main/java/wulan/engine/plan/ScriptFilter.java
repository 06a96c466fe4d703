package wulan.engine.plan;

import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.query.DocumentScript;

/** Runs the script of a {@code script} query on each candidate. */
final class ScriptFilter extends Matcher {
  private final DocumentScript script;
  private DocumentScript.@Nullable Evaluator evaluator;

  ScriptFilter(DocumentScript script) {
    this.script = script;
  }

  @Override
  Cost getCost() {
    return Cost.SCRIPT;
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) {
    if (evaluator == null) {
      evaluator = script.createEvaluator();
    }
    evaluator.bindSegment(context.segment.getLeaf().reader());
    long[] words = docs.getShrinkableWords();
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
      evaluator.beginBatch(cursor.docs, count);
      for (int i = 0; i < count; i++) {
        int doc = cursor.docs[i];
        words[doc >> DocSet.BLOCK_SHIFT] ^= (evaluator.matchesDocument(doc) ? 0L : 1L) << doc;
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }
}
