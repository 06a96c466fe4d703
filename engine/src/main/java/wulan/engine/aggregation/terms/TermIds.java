package wulan.engine.aggregation.terms;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.index.TermTable;
import wulan.engine.store.tail.TermDictionary;

/** One search's access to a {@link Vocabulary}. Used by one thread. */
public final class TermIds implements TermValues {
  /** The ID of every term that the partition does not contain. */
  public static final int OTHER_PARTITION = -1;

  private final AggregationContext context;
  private final TermPartition partition;
  private final Vocabulary vocabulary;
  private final BytesRefBuilder buffer = new BytesRefBuilder();
  private final BytesRef leftTerm = new BytesRef();
  private final BytesRef rightTerm = new BytesRef();
  private TermDictionary.@Nullable View terms;
  private @Nullable TermTable table;
  private int[] ids = {};

  /** A partial {@code partition} has its own vocabulary, and stores nothing by ordinal. */
  public TermIds(AggregationContext context, String field, TermPartition partition) {
    this.partition = partition;
    this.context = context;
    vocabulary =
        partition.isPartial()
            ? Vocabulary.createUncached()
            : Vocabulary.getCurrent(context.compiler.getIndexName(), field);
  }

  @Override
  public void bindTable(TermTable newTable) {
    table = newTable;
    if (!partition.isPartial()) {
      ids = vocabulary.getIds(context, newTable);
    }
  }

  @Override
  public void convertOrdinals(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      values[i] = convertOrdinal((int) values[i]);
    }
  }

  public int convertOrdinal(int ordinal) {
    if (partition.isPartial()) {
      context.cancellation.countSteps(1);
      return (int) convertTerm(requireNonNull(table).readTerm(ordinal, buffer));
    }
    int stored = ids[ordinal];
    return stored != 0 ? stored - 1 : storeId(ordinal);
  }

  /** Returns -1 if no search has converted {@code ordinal}. */
  int findStoredId(int ordinal) {
    return ids[ordinal] - 1;
  }

  public int getIdCount() {
    return vocabulary.getTerms().getTermCount();
  }

  private int storeId(int ordinal) {
    int id = vocabulary.addTerm(context, requireNonNull(table).readTerm(ordinal, buffer));
    ids[ordinal] = id + 1;
    return id;
  }

  @Override
  public long convertTerm(BytesRef term) {
    return partition.containsTerm(term) ? vocabulary.addTerm(context, term) : OTHER_PARTITION;
  }

  /** Returns the ID of {@code term}, or -1 if no search has matched it. */
  public int findId(BytesRef term) {
    return vocabulary.getTerms().findTerm(term);
  }

  /** Returns the term with {@code id}, which is valid until the next call of this object. */
  public BytesRef getTerm(long id) {
    return getTerms(id).getTerm((int) id, leftTerm);
  }

  /** Returns the first 8 bytes of a term, as a long that never falls as the term rises. */
  public long getSortPrefix(long id) {
    BytesRef term = getTerm(id);
    long prefix = 0;
    if (term.offset + Long.BYTES <= term.bytes.length && term.length > 0) {
      prefix = (long) BitUtil.VH_BE_LONG.get(term.bytes, term.offset);
      prefix &= -1L << (Byte.SIZE * Math.max(0, Long.BYTES - term.length));
    } else {
      for (int i = 0; i < term.length; i++) {
        prefix |= (term.bytes[term.offset + i] & 0xFFL) << (Long.SIZE - Byte.SIZE * (i + 1));
      }
    }
    return prefix ^ Long.MIN_VALUE;
  }

  public int compareTerms(long leftId, long rightId) {
    TermDictionary.View view = getTerms(Math.max(leftId, rightId));
    return view.getTerm((int) leftId, leftTerm).compareTo(view.getTerm((int) rightId, rightTerm));
  }

  private TermDictionary.View getTerms(long maxId) {
    if (terms == null || maxId >= terms.getTermCount()) {
      terms = vocabulary.getTerms();
    }
    return terms;
  }
}
