package wulan.engine.index;

import org.apache.lucene.util.FixedBitSet;

/**
 * The live documents of a segment that has deleted ones. Scores use only their statistics, so that
 * they are equal on all copies, and before and after a flush or merge.
 *
 * @param docs never modified
 * @param lengths shared by all views of the segment
 */
public record LiveDocuments(FixedBitSet docs, FieldLengths lengths) {
  /** Returns the number of live documents in {@code postings}. */
  int countDocs(Postings postings) {
    int startBlock = postings.getFirstDoc() >> DocSet.BLOCK_SHIFT;
    int endBlock = (postings.getLastDoc() >> DocSet.BLOCK_SHIFT) + 1;
    Cancellation.getCurrent().countSteps(endBlock - startBlock);
    Workspace workspace = Workspace.getCurrent();
    DocSet matches = workspace.acquireSet();
    matches.resetSpan(startBlock, endBlock);
    System.arraycopy(
        docs.getBits(), startBlock, matches.getWords(), startBlock, endBlock - startBlock);
    postings.retainIn(matches);
    int docCount = matches.countDocs();
    workspace.returnSet(matches);
    return docCount;
  }
}
