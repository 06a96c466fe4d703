package wulan.engine.aggregation.terms;

import org.apache.lucene.util.BytesRef;
import wulan.engine.index.TermTable;

/** Converts a field's terms to longs that mean the same in every segment. */
public sealed interface TermValues permits TermHashes, TermIds {
  /** Selects the segment whose ordinals {@link #convertOrdinals} gets. */
  void bindTable(TermTable table);

  /** Replaces the first {@code count} ordinals in {@code values}. */
  void convertOrdinals(long[] values, int count);

  long convertTerm(BytesRef term);
}
