package wulan.engine.aggregation.terms;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.TermsRefinement;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.bucket.BucketTable;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermTable;

/** Counts the terms of whole document sets: the fast path of a terms facet on a keyword field. */
final class KeywordCounter {
  /** The counts of a segment with more terms go to {@link #countsById} instead of the table. */
  private static final int MAX_TABLE_TERM_COUNT = 2048;

  /** Clearing and reading this many elements of {@link #countsById} costs as much as a bucket. */
  private static final int MAX_IDS_PER_MATCH = 32;

  private final AggregationContext context;
  private final SchemaField field;
  private final TermIds termIds;
  private final BucketTable table;

  /** In key order, only this many terms of a segment can be among the top buckets. */
  private final int maxBucketCount;

  private final boolean isDescending;
  private long skippedDocCount;
  private final boolean allowsCountsById;
  private int[] countsById = {};

  private final OrdinalCounts counter;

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
    allowsCountsById = !keepsFirstKeys && type.minDocCount() > 0;
    isDescending = keepsFirstKeys && !type.order().getFirst().ascending();
    this.context = context;
    this.field = field;
    counter = new OrdinalCounts(context, field);
    this.termIds = termIds;
    this.table = table;
  }

  /** Returns the sum of the counts that are in no bucket of the table. */
  long getSkippedDocCount() {
    return skippedDocCount;
  }

  /**
   * Returns all counts by term ID, those of the table included, or null if the table has them all.
   * Nothing may be counted afterwards.
   */
  int @Nullable [] findCountsById() {
    if (countsById.length == 0) {
      return null;
    }
    table.visitOrdinals(
        0,
        ordinal -> {
          countsById = context.growArray(countsById, table.getKey(ordinal) + 1);
          countsById[(int) table.getKey(ordinal)] += (int) table.getCount(ordinal);
        });
    table.clearBuckets();
    return countsById;
  }

  /** Counts {@code docs}, or returns false without counting if batches cost less. */
  boolean countTerms(SegmentIndex index, DocSet docs, int matchCount) throws IOException {
    Column column = index.findColumn(field.getPath());
    if (column == null) {
      return true;
    }
    int[] counts = counter.countDocs(index, column, docs, matchCount);
    if (counts == null) {
      return false;
    }
    TermTable terms = requireNonNull(column.getTerms());
    int termCount = terms.getTermCount();
    termIds.bindTable(terms);
    if (allowsCountsById
        && termCount > MAX_TABLE_TERM_COUNT
        && (countsById.length > 0 || termIds.getIdCount() / MAX_IDS_PER_MATCH < matchCount)) {
      addCountsById(counts, termCount);
    } else {
      addCountsToTable(counts, termCount);
    }
    return true;
  }

  private void addCountsById(int[] ordinalCounts, int termCount) {
    countsById = context.growArray(countsById, termIds.getIdCount());
    for (int ordinal = 0; ordinal < termCount; ordinal++) {
      // Adding 0 to a known ID costs less than a mispredicted branch.
      int id = termIds.findStoredId(ordinal);
      if (id < 0 || id >= countsById.length) {
        if (ordinalCounts[ordinal] == 0) {
          continue;
        }
        id = termIds.convertOrdinal(ordinal);
        countsById = context.growArray(countsById, id + 1L);
      }
      countsById[id] += ordinalCounts[ordinal];
    }
  }

  private void addCountsToTable(int[] ordinalCounts, int termCount) {
    for (int step = 0, bucketCount = 0; step < termCount; step++) {
      int ordinal = isDescending ? termCount - 1 - step : step;
      if (bucketCount == maxBucketCount) {
        skippedDocCount += ordinalCounts[ordinal];
      } else if (ordinalCounts[ordinal] > 0) {
        table.addDocuments(0, termIds.convertOrdinal(ordinal), ordinalCounts[ordinal]);
        bucketCount++;
      }
    }
  }
}
