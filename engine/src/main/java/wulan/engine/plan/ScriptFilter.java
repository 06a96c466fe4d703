package wulan.engine.plan;

import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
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
    for (int block = docs.getStart(); block < docs.getEnd(); block++) {
      long matches = 0;
      for (long remaining = words[block]; remaining != 0; remaining &= remaining - 1) {
        int doc = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(remaining);
        matches |= (evaluator.matchesDocument(doc) ? 1L : 0L) << doc;
      }
      words[block] = matches;
    }
  }
}
