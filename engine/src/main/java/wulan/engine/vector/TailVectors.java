package wulan.engine.vector;

import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
import wulan.state.mapping.VectorFormat;

/**
 * The vectors of a tail, in append-only arrays. One thread at a time calls its methods. A view that
 * is safely published is read without locks.
 */
public final class TailVectors {
  /** The header of a row's array, and the reference to it. */
  private static final int ROW_OVERHEAD_BYTES = 24;

  /** The vectors of one field. */
  private static final class Appender {
    final VectorFormat format;

    /** One more than each document's row, so that 0 stands for none. */
    int[] rowsByDoc = {};

    byte[][] rows = {};
    long[] codes = {};
    int rowCount;
    int docCount;

    /** Null until the field has enough vectors for a center. */
    @Nullable CodeEncoder encoder;

    Appender(VectorFormat format) {
      this.format = format;
    }

    void addRow(int doc, byte[] row) {
      rowsByDoc = ArrayUtil.grow(rowsByDoc, doc + 1);
      rows = ArrayUtil.grow(rows, rowCount + 1);
      rows[rowCount++] = row;
      rowsByDoc[doc] = rowCount;
      docCount = doc + 1;
      if (!CodeEncoder.needsCodes(format, rowCount)) {
        return;
      }
      int firstNewRow = encoder == null ? 0 : rowCount - 1;
      if (encoder == null) {
        encoder = CodeEncoder.createEncoder(format, rowCount, i -> MemorySegment.ofArray(rows[i]));
      }
      int codeWords = CodeEncoder.getCodeWords(format);
      codes = ArrayUtil.grow(codes, rowCount * codeWords);
      for (int i = firstNewRow; i < rowCount; i++) {
        encoder.encodeRow(MemorySegment.ofArray(rows[i]), codes, i * codeWords);
      }
    }
  }

  private static final class View implements VectorColumn {
    private final VectorFormat format;
    private final int[] rowsByDoc;
    private final byte[][] rows;
    private final long[] codes;
    private final int rowCount;
    private final int docCount;
    private final float @Nullable [] center;

    View(Appender source) {
      format = source.format;
      rowsByDoc = source.rowsByDoc;
      rows = source.rows;
      codes = source.codes;
      rowCount = source.rowCount;
      docCount = source.docCount;
      center = source.encoder == null ? null : source.encoder.getCenter();
    }

    @Override
    public VectorFormat getFormat() {
      return format;
    }

    @Override
    public int getRowCount() {
      return rowCount;
    }

    @Override
    public void retainPresent(DocSet docs) {
      docs.retainRange(0, docCount - 1);
      if (rowCount == docCount) {
        return;
      }
      for (int doc = docs.findNextDoc(0); doc < docCount; doc = docs.findNextDoc(doc + 1)) {
        if (rowsByDoc[doc] == 0) {
          docs.removeDoc(doc);
        }
      }
    }

    @Override
    public int findRow(int doc) {
      return doc < docCount ? rowsByDoc[doc] - 1 : NO_ROW;
    }

    @Override
    public void findRows(int[] docs, int count, int[] result) {
      for (int i = 0; i < count; i++) {
        result[i] = rowsByDoc[docs[i]] - 1;
      }
    }

    @Override
    public MemorySegment loadRow(int row) {
      return MemorySegment.ofArray(rows[row]);
    }

    @Override
    public float @Nullable [] findCenter() {
      return center;
    }

    @Override
    public void gatherCodes(int[] selectedRows, int count, long[] target) {
      int codeWords = CodeEncoder.getCodeWords(format);
      for (int i = 0; i < count; i++) {
        System.arraycopy(codes, selectedRows[i] * codeWords, target, i * codeWords, codeWords);
      }
    }
  }

  private final Map<String, Appender> appendersByField = new TreeMap<>();

  /** Adds the vector of {@code doc}, which has no other in the field and is the latest document. */
  public void addVector(int doc, VectorField vector) {
    appendersByField
        .computeIfAbsent(vector.name(), _ -> new Appender(vector.format))
        .addRow(doc, vector.row);
  }

  /** Returns the vectors that have been added so far, by field. */
  public Map<String, VectorColumn> createViews() {
    if (appendersByField.isEmpty()) {
      return Map.of();
    }
    Map<String, VectorColumn> views = HashMap.newHashMap(appendersByField.size());
    appendersByField.forEach((field, appender) -> views.put(field, new View(appender)));
    return views;
  }

  public long getMemoryBytes() {
    long bytes = 0;
    for (Appender appender : appendersByField.values()) {
      bytes +=
          (long) appender.rowCount * (VectorRows.getRowBytes(appender.format) + ROW_OVERHEAD_BYTES)
              + (long) Integer.BYTES * appender.rowsByDoc.length
              + (long) Long.BYTES * appender.codes.length;
    }
    return bytes;
  }
}
