package wulan.engine.plan;

import wulan.engine.index.DocSet;

/** The last matches of a clause, in a set that the plan borrows from the workspace. */
final class HeldSet {
  private DocSet docs = new DocSet();
  private boolean isAcquired;

  /** Returns the matches, which are empty before the first {@link #copyFrom}. */
  DocSet getDocs() {
    return docs;
  }

  void copyFrom(PlanContext context, DocSet matches) {
    if (!isAcquired) {
      docs = context.acquireHeldSet();
      isAcquired = true;
    }
    docs.copyFrom(matches);
  }
}
