package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.format.IndexLayout.VectorParts;
import wulan.engine.vector.CodeEncoder;
import wulan.engine.vector.DistanceKernels;
import wulan.engine.vector.VectorColumn;
import wulan.engine.vector.VectorRows;
import wulan.state.mapping.VectorFormat;

/** Writes one field's vectors of a merge. Single use. */
final class VectorMerger {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int ROWS_PER_ABORT_CHECK = 256;
  private static final long NO_SOURCE = -1;

  private final String field;
  private final VectorFormat format;
  private final @Nullable VectorColumn[] columns;
  private final IndexOutput output;
  private final IORunnable abortCheck;

  /** For each new row, its input in the high half and its row there in the low half. */
  private final long[] sources;

  private final int[] docs;
  private int rowCount;

  private VectorMerger(
      String field,
      VectorFormat format,
      List<IndexMerger.Input> inputs,
      DocOrder order,
      IndexOutput output,
      IORunnable abortCheck) {
    this.field = field;
    this.format = format;
    this.output = output;
    this.abortCheck = abortCheck;
    columns = new VectorColumn[inputs.size()];
    sources = new long[order.docCount()];
    docs = new int[order.docCount()];
    Arrays.fill(sources, NO_SOURCE);
    for (int input = 0; input < columns.length; input++) {
      VectorColumn column = inputs.get(input).index().getVectorColumns().get(field);
      columns[input] = column;
      int[] docMap = order.docMaps()[input];
      for (int doc = 0; column != null && doc < docMap.length; doc++) {
        int row = docMap[doc] == IndexMerger.DELETED ? VectorColumn.NO_ROW : column.findRow(doc);
        if (row != VectorColumn.NO_ROW) {
          sources[docMap[doc]] = (long) input << Integer.SIZE | row;
        }
      }
    }
    for (int doc = 0; doc < sources.length; doc++) {
      if (sources[doc] != NO_SOURCE) {
        docs[rowCount] = doc;
        sources[rowCount++] = sources[doc];
      }
    }
  }

  /** Writes the vectors of the live documents of {@code inputs}, in {@code order}. */
  static List<VectorParts> writeVectors(
      List<IndexMerger.Input> inputs, DocOrder order, IndexOutput output, IORunnable abortCheck)
      throws IOException {
    Map<String, VectorFormat> formatsByField = new TreeMap<>();
    for (IndexMerger.Input input : inputs) {
      input
          .index()
          .getVectorColumns()
          .forEach((field, column) -> formatsByField.put(field, column.getFormat()));
    }
    List<VectorParts> parts = new ArrayList<>();
    for (Map.Entry<String, VectorFormat> entry : formatsByField.entrySet()) {
      VectorMerger merger =
          new VectorMerger(entry.getKey(), entry.getValue(), inputs, order, output, abortCheck);
      if (merger.rowCount > 0) {
        parts.add(merger.writeField());
      }
    }
    return parts;
  }

  private VectorParts writeField() throws IOException {
    DocIds ids = DocIds.writeDocs(output, output.getFilePointer(), docs, rowCount, true);
    long rowsOffset = output.alignFilePointer(CACHE_LINE_BYTES);
    byte[] bytes = new byte[VectorRows.getRowBytes(format)];
    MemorySegment buffer = MemorySegment.ofArray(bytes);
    for (int row = 0; row < rowCount; row++) {
      checkAbort(row);
      buffer.copyFrom(loadRow(row));
      output.writeBytes(bytes, bytes.length);
    }
    if (!CodeEncoder.needsCodes(format, rowCount)) {
      return new VectorParts(field, format, ids, rowsOffset, null, 0);
    }
    long codesOffset = output.alignFilePointer(CACHE_LINE_BYTES);
    CodeEncoder encoder = CodeEncoder.createEncoder(format, rowCount, this::loadRow);
    long[] code = new long[CodeEncoder.getCodeWords(format)];
    for (int row = 0; row < rowCount; row++) {
      checkAbort(row);
      encoder.encodeRow(loadRow(row), code, 0);
      for (long word : code) {
        output.writeLong(word);
      }
    }
    for (int i = 0; i < DistanceKernels.PADDING_WORDS; i++) {
      output.writeLong(0);
    }
    return new VectorParts(field, format, ids, rowsOffset, encoder.getCenter(), codesOffset);
  }

  private void checkAbort(int row) throws IOException {
    if (row % ROWS_PER_ABORT_CHECK == 0) {
      abortCheck.run();
    }
  }

  private MemorySegment loadRow(int row) {
    return requireNonNull(columns[(int) (sources[row] >>> Integer.SIZE)])
        .loadRow((int) sources[row]);
  }
}
