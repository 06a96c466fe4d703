package wulan.engine.aggregation.terms;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermTable;

/** Counts a set of documents by the ordinals of a keyword field, one segment at a time. */
public final class OrdinalCounts {
  /** With more terms than this for each match, counting by ordinal first saves nothing. */
  private static final int MAX_TERMS_PER_MATCH = 4;

  /** Reading a document's several values costs as much as intersecting this many blocks. */
  private static final int BLOCKS_PER_DOCUMENT = 12;

  /** Finding a term's postings costs as much as intersecting this many blocks. */
  private static final int BLOCKS_PER_LOOKUP = 150;

  private final AggregationContext context;
  private final SchemaField field;
  private int[] counts = {};

  public OrdinalCounts(AggregationContext context, SchemaField field) {
    this.context = context;
    this.field = field;
  }

  /**
   * Returns the counts by ordinal of {@code column}, which are valid until the next call, or null
   * if reading the documents in batches costs less.
   */
  public int @Nullable [] countDocs(SegmentIndex index, Column column, DocSet docs, int matchCount)
      throws IOException {
    TermTable terms = requireNonNull(column.getTerms());
    int termCount = terms.getTermCount();
    if (termCount > (long) MAX_TERMS_PER_MATCH * matchCount + DocSet.BLOCK_SIZE) {
      return null;
    }
    counts = context.growArray(counts, termCount);
    DocSet copy = context.workspace.acquireSet();
    if (!column.isSingleValued()
        && field.isIndexed()
        && (long) termCount * (docs.getEnd() - docs.getStart() + BLOCKS_PER_LOOKUP)
            < (long) BLOCKS_PER_DOCUMENT * matchCount) {
      BytesRefBuilder buffer = new BytesRefBuilder();
      for (int ordinal = 0; ordinal < termCount; ordinal++) {
        requireNonNull(index.findPostings(field.getPath(), terms.readTerm(ordinal, buffer)))
            .retainIn(copy.copyFrom(docs));
        counts[ordinal] = copy.countDocs();
      }
    } else {
      Arrays.fill(counts, 0, termCount, 0);
      DocSet present = column.selectPresent(docs, index.getMaxDoc(), copy);
      int ordinal = present == docs ? column.findOnlyOrdinal(docs) : -1;
      if (ordinal >= 0) {
        counts[ordinal] = matchCount;
      } else {
        column.countOrdinals(present, counts);
      }
    }
    context.workspace.returnSet(copy);
    return counts;
  }
}
