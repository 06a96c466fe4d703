package wulan.engine.aggregation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.BytesRefBuilder;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.TermsRefinement;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermTable;

/** Counts the terms of whole document sets: the fast path of a terms facet on a keyword field. */
final class KeywordCounter {
  /** With more terms than this for each match, counting by ordinal first saves nothing. */
  private static final int MAX_TERMS_PER_MATCH = 4;

  /** Reading a document's several values costs as much as intersecting this many blocks. */
  private static final int BLOCKS_PER_DOCUMENT = 12;

  /** Finding a term's postings costs as much as intersecting this many blocks. */
  private static final int BLOCKS_PER_LOOKUP = 150;

  private final AggregationContext context;
  private final SchemaField field;
  private final TermIds termIds;
  private final BucketTable table;

  /** In key order, only this many terms of a segment can be among the top buckets. */
  private final int maxBucketCount;

  private final boolean isDescending;
  private long skippedDocCount;

  /** By the current segment's ordinal; all zero between calls. */
  private int[] ordinalCounts = {};

  /** Adds the counts to the buckets of {@code table} under parent 0, by ID of {@code termIds}. */
  KeywordCounter(
      AggregationContext context,
      AggregationType.Terms type,
      SchemaField field,
      TermIds termIds,
      BucketTable table) {
    boolean keepsFirstKeys =
        TermsRefinement.isOrderedByKey(type) && type.minDocCount() == 1 && type.filter() == null;
    maxBucketCount = keepsFirstKeys ? type.nodeSize() : Integer.MAX_VALUE;
    isDescending = keepsFirstKeys && !type.order().getFirst().ascending();
    this.context = context;
    this.field = field;
    this.termIds = termIds;
    this.table = table;
  }

  /** Returns the sum of the counts that are in no bucket of the table. */
  long getSkippedDocCount() {
    return skippedDocCount;
  }

  /** Counts {@code docs}, or returns false without counting if batches cost less. */
  boolean countTerms(SegmentIndex index, DocSet docs, int matchCount) throws IOException {
    Column column = index.findColumn(field.getPath());
    if (column == null) {
      return true;
    }
    TermTable terms = requireNonNull(column.getTerms());
    int termCount = terms.getTermCount();
    if (termCount > (long) MAX_TERMS_PER_MATCH * matchCount + DocSet.BLOCK_SIZE) {
      return false;
    }
    ordinalCounts = context.growArray(ordinalCounts, termCount);
    DocSet copy = context.workspace.acquireSet();
    if (!column.isSingleValued()
        && field.isIndexed()
        && (long) termCount * (docs.getEnd() - docs.getStart() + BLOCKS_PER_LOOKUP)
            < (long) BLOCKS_PER_DOCUMENT * matchCount) {
      BytesRefBuilder buffer = new BytesRefBuilder();
      for (int ordinal = 0; ordinal < termCount; ordinal++) {
        requireNonNull(index.findPostings(field.getPath(), terms.readTerm(ordinal, buffer)))
            .retainIn(copy.copyFrom(docs));
        ordinalCounts[ordinal] = copy.countDocs();
      }
    } else {
      column.retainPresent(copy.copyFrom(docs));
      column.countOrdinals(copy, ordinalCounts);
    }
    context.workspace.returnSet(copy);
    termIds.bindTable(terms);
    for (int step = 0, bucketCount = 0; step < termCount; step++) {
      int ordinal = isDescending ? termCount - 1 - step : step;
      if (bucketCount == maxBucketCount) {
        skippedDocCount += ordinalCounts[ordinal];
      } else if (ordinalCounts[ordinal] > 0) {
        table.addDocuments(0, termIds.convertOrdinal(ordinal), ordinalCounts[ordinal]);
        bucketCount++;
      }
    }
    Arrays.fill(ordinalCounts, 0, termCount, 0);
    return true;
  }
}
