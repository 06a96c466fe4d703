package wulan.engine.index.format;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.FieldNumbers;
import wulan.engine.store.file.Section;

/** The heap objects for the fields of one {@link StoredIndex}. Immutable. */
final class FieldTable {
  /** The measured heap of one field's objects. */
  private static final int BYTES_PER_FIELD = 900;

  final FieldInfos infos;
  final FieldNumbers numbers;

  // By field number, and then null for a missing field.
  final @Nullable StoredColumn[] norms;
  final @Nullable StoredTerms[] terms;
  final @Nullable StoredColumn[] values;

  FieldTable(Section section, List<IndexLayout.Field> fields) {
    FieldInfo[] infoArray = new FieldInfo[fields.size()];
    norms = new StoredColumn[infoArray.length + 1];
    terms = new StoredTerms[infoArray.length + 1];
    values = new StoredColumn[infoArray.length + 1];
    for (int number = 0; number < infoArray.length; number++) {
      IndexLayout.Field field = fields.get(number);
      infoArray[number] = field.createFieldInfo(number);
      norms[number] = field.norms() == null ? null : new StoredColumn(section, field.norms());
      terms[number] =
          field.postings() == null
              ? null
              : new StoredTerms(section, infoArray[number], field.postings());
      values[number] = field.values() == null ? null : new StoredColumn(section, field.values());
    }
    infos = new FieldInfos(infoArray);
    numbers = FieldNumbers.getShared(infos);
  }

  long estimateBytes() {
    return (long) BYTES_PER_FIELD * infos.size();
  }

  /**
   * A table that is decoded when it is needed. The most recently decoded tables of the process stay
   * on the heap, up to {@link #MAX_RETAINED_BYTES}. Thread-safe.
   */
  static final class Evictable {
    static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** In the order of their decoding. It also guards {@link #retainedBytes}. */
    private static final Queue<FieldTable> RETAINED_TABLES = new ArrayDeque<>();

    private static long retainedBytes;

    private final Supplier<FieldTable> decoder;
    private volatile WeakReference<@Nullable FieldTable> reference = new WeakReference<>(null);

    Evictable(Supplier<FieldTable> decoder) {
      this.decoder = decoder;
    }

    FieldTable getTable() {
      FieldTable table = reference.get();
      if (table == null) {
        table = decoder.get();
        reference = new WeakReference<>(table);
        retainTable(table);
      }
      return table;
    }

    private static void retainTable(FieldTable table) {
      synchronized (RETAINED_TABLES) {
        RETAINED_TABLES.add(table);
        retainedBytes += table.estimateBytes();
        while (retainedBytes > MAX_RETAINED_BYTES && RETAINED_TABLES.size() > 1) {
          retainedBytes -= RETAINED_TABLES.remove().estimateBytes();
        }
      }
    }
  }
}
