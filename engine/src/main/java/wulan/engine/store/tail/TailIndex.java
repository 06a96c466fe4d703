package wulan.engine.store.tail;

import com.github.benmanes.caffeine.cache.Interner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * An append-only Lucene segment on the heap that can be searched while it is written. One thread at
 * a time calls its methods. A {@link View} that is safely published is read without locks.
 *
 * <p>It supports postings with positions, norms, points, and numeric, sorted numeric and sorted set
 * doc values. It is unusable after {@link #addDocument} throws.
 */
public final class TailIndex {
  /** The documents that were added before {@link #createView}. Immutable. */
  public static final class View {
    final FieldInfos fieldInfos;
    final Map<String, Integer> numbersByName;
    final TailField.View[] fields;
    final int docCount;

    private View(
        FieldInfos fieldInfos,
        Map<String, Integer> numbersByName,
        TailField.View[] fields,
        int docCount) {
      this.numbersByName = numbersByName;
      this.fieldInfos = fieldInfos;
      this.fields = fields;
      this.docCount = docCount;
    }

    /** Returns a reader that holds no resources. {@code liveDocs} is null if all are live. */
    public LeafReader openReader(@Nullable FixedBitSet liveDocs, int liveCount) {
      return new TailReader(this, liveDocs, liveCount);
    }
  }

  /** Tails with the same fields share one map, which therefore stays in the processor's cache. */
  private static final Interner<Map<String, Integer>> SHARED_NUMBERS = Interner.newWeakInterner();

  private final Map<String, TailField> fieldsByName = new HashMap<>();
  private final List<TailField> fields = new ArrayList<>();
  private final List<TailField> documentFields = new ArrayList<>();
  private final TokenBatch batch = new TokenBatch();
  private @Nullable FieldInfos fieldInfos;
  private Map<String, Integer> numbersByName = Map.of();
  private int docCount;

  /** Adds a document with the next doc ID. */
  public void addDocument(Iterable<IndexableField> document, Analyzer analyzer) throws IOException {
    for (IndexableField value : document) {
      TailField field = fieldsByName.get(value.name());
      if (field == null) {
        field = new TailField(value.name(), fields.size());
        fieldsByName.put(value.name(), field);
        fields.add(field);
      }
      if (field.prepareStructures(value)) {
        fieldInfos = null;
      }
      if (field.startDocument(docCount)) {
        documentFields.add(field);
      }
      field.addValue(value, analyzer, batch);
    }
    for (TailField field : documentFields) {
      field.finishDocument();
    }
    documentFields.clear();
    docCount++;
  }

  public int getDocCount() {
    return docCount;
  }

  public View createView() {
    if (fieldInfos == null) {
      fieldInfos =
          new FieldInfos(fields.stream().map(TailField::createFieldInfo).toArray(FieldInfo[]::new));
      Map<String, Integer> numbers = new HashMap<>();
      fieldInfos.forEach(info -> numbers.put(info.name, info.number));
      numbersByName = SHARED_NUMBERS.intern(numbers);
    }
    TailField.View[] views = new TailField.View[fields.size()];
    for (int number = 0; number < views.length; number++) {
      views[number] = fields.get(number).createView();
    }
    return new View(fieldInfos, numbersByName, views, docCount);
  }

  /** Returns the heap size of the arrays, in time proportional to the field count. */
  public long getMemoryBytes() {
    long bytes = 0;
    for (TailField field : fields) {
      bytes += field.getMemoryBytes();
    }
    return bytes;
  }
}
