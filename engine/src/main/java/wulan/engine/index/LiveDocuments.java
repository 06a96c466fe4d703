package wulan.engine.index;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The live documents of a segment that has deleted ones. Scores use only their statistics, so that
 * they are equal on all copies, and before and after a flush or merge.
 *
 * @param docs never modified
 * @param lengths shared by all views of the segment
 * @param deletions those that led to {@code docs}; null if those are only a part of the live
 *     documents
 */
public record LiveDocuments(
    FixedBitSet docs, FieldLengths lengths, DeletionLog.@Nullable View deletions) {
  /** Returns the number of live documents in {@code postings}, which are those of one term. */
  int countDocs(Postings postings) {
    return deletions == null
            || postings.getDocFreq() < LiveDocCounts.MIN_DOC_FREQ
            || postings.getTermId() == Postings.NO_TERM_ID
        ? postings.countMembers(docs.getBits())
        : deletions.termCounts().countDocs(postings, docs, deletions);
  }
}
