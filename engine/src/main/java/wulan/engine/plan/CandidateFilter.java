package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.index.DocSet;

/** Discards documents that cannot be among the best hits, before costlier clauses see them. */
@FunctionalInterface
public interface CandidateFilter {
  /**
   * Removes any documents of the plan's current segment from {@code docs}, which can include
   * deleted and nested ones.
   */
  void retainCandidates(DocSet docs) throws IOException;
}
