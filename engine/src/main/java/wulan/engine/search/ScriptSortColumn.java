package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.SimpleFieldComparator;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SortKey;
import wulan.engine.query.DocumentScript;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.memory.TaskMemory;
import wulan.script.compiler.ScriptContext;
import wulan.script.library.Conversions;
import wulan.script.library.Execution;
import wulan.script.library.Values;

/** A sort key that a script computes: a double or a string. */
record ScriptSortColumn(SortKey.ScriptValue key, DocumentScript script) implements SortColumn {
  private static final int MAX_STRING_LENGTH = 1024;

  /** A candidate's string exists as a term, and later as the hit's value and in its encoding. */
  private static final int COPIES_PER_TERM = 3;

  private static final int RESERVATION_BYTES = 16 << 10;

  static ScriptSortColumn compileColumn(SortKey.ScriptValue key, QueryCompiler compiler) {
    ScriptContext context = key.isNumeric() ? ScriptContext.NUMBER_SORT : ScriptContext.STRING_SORT;
    return new ScriptSortColumn(key, new DocumentScript(key.script(), context, compiler));
  }

  @Override
  public SortField createSortField(ShardSnapshot snapshot) {
    FieldComparatorSource source =
        new FieldComparatorSource() {
          @Override
          public FieldComparator<?> newComparator(
              String name, int hitCount, Pruning pruning, boolean reversed) {
            return new ResultComparator(hitCount);
          }
        };
    return new SortField("_script", source, key.descending()) {
      @Override
      public boolean needsScores() {
        return script.readsScore();
      }
    };
  }

  @Override
  public @Nullable Object toHitValue(@Nullable Object luceneValue, int shardOrdinal) {
    return luceneValue instanceof BytesRef term ? term.utf8ToString() : luceneValue;
  }

  @Override
  public Object toLuceneValue(@Nullable Object value, int shardOrdinal) {
    return key.isNumeric()
        ? (Object) NumericSortColumn.parseDouble(value)
        : new BytesRef(String.valueOf(value));
  }

  private static BytesRef convertToTerm(Execution execution, @Nullable Object result) {
    String text = Values.formatValue(execution, Conversions.requireType(result, Object.class));
    if (text.length() > MAX_STRING_LENGTH) {
      throw new IllegalArgumentException(
          "a sort script can return at most %d characters, but returned %d"
              .formatted(MAX_STRING_LENGTH, text.length()));
    }
    return new BytesRef(text);
  }

  /** Runs the script once for each document, and boxes a number only if it is competitive. */
  private final class ResultComparator extends SimpleFieldComparator<Object> {
    private final DocumentScript.Evaluator evaluator = script.createEvaluator();
    private final Object[] results;
    private @Nullable Scorable scorable;
    private @Nullable Object bottom;
    private @Nullable Object top;
    private int evaluatedDoc;
    private double number;
    private BytesRef term = new BytesRef();
    private long termBytes;
    private long reservedBytes;

    ResultComparator(int hitCount) {
      results = new Object[hitCount];
    }

    @Override
    protected void doSetNextReader(LeafReaderContext leaf) {
      evaluator.bindSegment(leaf.reader());
      evaluatedDoc = -1;
    }

    @Override
    public void setScorer(Scorable newScorable) {
      scorable = newScorable;
    }

    private void evaluateDocument(int doc) throws IOException {
      if (doc != evaluatedDoc) {
        evaluatedDoc = doc;
        float score = script.readsScore() ? requireNonNull(scorable).score() : 0;
        if (key.isNumeric()) {
          number = evaluator.computeNumber(doc, score);
        } else {
          term = evaluator.computeValue(doc, score, ScriptSortColumn::convertToTerm);
        }
      }
    }

    private int compareToDocument(@Nullable Object result, int doc) throws IOException {
      evaluateDocument(doc);
      return result instanceof Double other
          ? Double.compare(other, number)
          : ((BytesRef) requireNonNull(result)).compareTo(term);
    }

    @Override
    public int compareBottom(int doc) throws IOException {
      return compareToDocument(bottom, doc);
    }

    @Override
    public int compareTop(int doc) throws IOException {
      return compareToDocument(top, doc);
    }

    @Override
    public void copy(int slot, int doc) throws IOException {
      evaluateDocument(doc);
      if (!key.isNumeric()) {
        reserveTerm(results[slot]);
      }
      results[slot] = key.isNumeric() ? (Object) number : term;
    }

    /** Counts {@link #term} in the task's memory, in place of {@code replaced}. */
    private void reserveTerm(@Nullable Object replaced) {
      termBytes += term.bytes.length - (replaced instanceof BytesRef old ? old.bytes.length : 0);
      long missingBytes = COPIES_PER_TERM * termBytes - reservedBytes;
      if (missingBytes > RESERVATION_BYTES) {
        TaskMemory.reserveBytes(missingBytes);
        reservedBytes += missingBytes;
      }
    }

    @Override
    public int compare(int leftSlot, int rightSlot) {
      return compareValues(results[leftSlot], results[rightSlot]);
    }

    @Override
    public void setBottom(int slot) {
      bottom = results[slot];
    }

    @Override
    public void setTopValue(Object value) {
      top = value;
    }

    @Override
    public Object value(int slot) {
      return results[slot];
    }
  }
}
