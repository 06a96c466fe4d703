package wulan.engine.plan;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import wulan.engine.index.DocSet;
import wulan.runtime.WulanException;

/**
 * Applies the clauses of a conjunction that can fail on a document's values. A clause that fails is
 * repeated after another one has succeeded, which can have removed that document. So the outcome
 * does not depend on the order of the clauses, which differs between a count and a scored search.
 */
final class FallibleSteps {
  private FallibleSteps() {}

  /** Each of the mutable list of {@code steps} removes documents from the set that it is given. */
  static void applySteps(List<IOConsumer<DocSet>> steps, PlanContext context, DocSet docs)
      throws IOException {
    int failureCount = 0;
    while (steps.size() > 1) {
      IOConsumer<DocSet> step = steps.removeFirst();
      DocSet matches = context.workspace.acquireCopy(docs);
      context.countPass(docs);
      try {
        step.accept(matches);
        docs.intersectSet(matches);
        failureCount = 0;
      } catch (WulanException failure) {
        steps.add(step);
        if (!failure.getKind().isRequestError() || ++failureCount == steps.size()) {
          throw failure;
        }
        context.cancellation.checkNow();
      }
      context.workspace.returnSet(matches);
    }
    if (!steps.isEmpty()) {
      steps.getFirst().accept(docs);
    }
  }
}
