package wulan.engine.legacy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.document.InetAddressPoint;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.TermTable;
import wulan.engine.store.tail.PagedColumn;
import wulan.engine.store.tail.ValueColumn;

/**
 * Opens the doc values or the points of a Lucene segment as columns, whose heap depends on the
 * number of documents and not on the number of values or terms. Thread-safe.
 */
record LuceneColumns(LeafReader reader) {
  private static final int PAGE_LENGTH = 2048;

  /** Decoding a page of points takes a scan of all of them, so their pages are few. */
  private static final int MAX_POINT_PAGE_COUNT = 32;

  private interface PointVisitor {
    void visitValue(int doc, long value);
  }

  /** Returns null if no document has a value of the field. */
  @Nullable Column openColumn(FieldInfo info) throws IOException {
    return switch (info.getDocValuesType()) {
      case NONE -> info.getPointDimensionCount() == 0 ? null : openPoints(info);
      case SORTED_SET -> openTerms(info.name);
      default -> openNumbers(info.name);
    };
  }

  private @Nullable Column openNumbers(String field) throws IOException {
    SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field);
    NumericDocValues singleValues = DocValues.unwrapSingleton(values);
    if (singleValues != null) {
      ValueColumn column = new ValueColumn();
      while (singleValues.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        column.addValue(singleValues.longValue());
        column.finishDocument(singleValues.docID());
      }
      return column.createView(null);
    }
    int[] starts = new int[reader.maxDoc() + 1];
    while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      starts[values.docID() + 1] = values.docValueCount();
    }
    return createColumn(
        starts,
        PAGE_LENGTH,
        (fromDoc, toDoc, page) -> {
          SortedNumericDocValues input = DocValues.getSortedNumeric(reader, field);
          for (int doc = input.advance(fromDoc), index = 0; doc < toDoc; doc = input.nextDoc()) {
            for (int count = input.docValueCount(); count > 0; count--) {
              page[index++] = input.nextValue();
            }
          }
        },
        null);
  }

  private @Nullable Column openTerms(String field) throws IOException {
    SortedSetDocValues values = DocValues.getSortedSet(reader, field);
    int[] starts = new int[reader.maxDoc() + 1];
    while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      starts[values.docID() + 1] = values.docValueCount();
    }
    return createColumn(
        starts,
        PAGE_LENGTH,
        (fromDoc, toDoc, page) -> {
          SortedSetDocValues input = DocValues.getSortedSet(reader, field);
          for (int doc = input.advance(fromDoc), index = 0; doc < toDoc; doc = input.nextDoc()) {
            for (int count = input.docValueCount(); count > 0; count--) {
              page[index++] = input.nextOrd();
            }
          }
        },
        new DocValuesTerms(values));
  }

  /** Opens a field that was indexed without doc values. */
  private @Nullable Column openPoints(FieldInfo info) throws IOException {
    PointValues points = reader.getPointValues(info.name);
    if (points == null) {
      return null;
    }
    int[] starts = new int[reader.maxDoc() + 1];
    BytesRefArray addresses = new BytesRefArray(Counter.newCounter());
    visitPoints(info, addresses, (doc, _) -> starts[doc + 1]++);
    return createColumn(
        starts,
        Math.max(PAGE_LENGTH, Math.toIntExact(Math.ceilDiv(points.size(), MAX_POINT_PAGE_COUNT))),
        (fromDoc, toDoc, page) -> {
          int[] ends = Arrays.copyOfRange(starts, fromDoc, toDoc);
          visitPoints(
              info,
              null,
              (doc, value) -> {
                if (doc >= fromDoc && doc < toDoc) {
                  page[ends[doc - fromDoc]++ - starts[fromDoc]] = value;
                }
              });
          for (int doc = fromDoc; doc < toDoc; doc++) {
            Arrays.sort(page, starts[doc] - starts[fromDoc], starts[doc + 1] - starts[fromDoc]);
          }
        },
        isAddress(info) ? new AddressTerms(addresses) : null);
  }

  /** Element {@code d + 1} of {@code starts} is the value count of document {@code d} on entry. */
  private static @Nullable Column createColumn(
      int[] starts, int pageLength, PagedColumn.ValueDecoder decoder, @Nullable TermTable terms) {
    for (int doc = 1; doc < starts.length; doc++) {
      starts[doc] = Math.addExact(starts[doc], starts[doc - 1]);
    }
    return starts[starts.length - 1] == 0
        ? null
        : new PagedColumn(starts, pageLength, decoder, terms);
  }

  static boolean isAddress(FieldInfo info) {
    return info.getPointNumBytes() == InetAddressPoint.BYTES;
  }

  /**
   * Visits the values of a field. That of an address is its ordinal, which a document has once.
   *
   * @param addresses receives the distinct addresses in order, unless it is null
   */
  private void visitPoints(FieldInfo info, @Nullable BytesRefArray addresses, PointVisitor visitor)
      throws IOException {
    if (!isAddress(info)) {
      scanPoints(info, (point, doc) -> visitor.visitValue(doc, decodeNumber(info, point)));
      return;
    }
    // Points of one dimension are visited in the order of their values, and then of their
    // documents.
    scanPoints(
        info,
        new ObjIntConsumer<>() {
          private final byte[] lastPoint = new byte[InetAddressPoint.BYTES];
          private int lastDoc = -1;
          private int ordinal = -1;

          @Override
          public void accept(byte[] point, int doc) {
            if (ordinal < 0
                || !Arrays.equals(point, 0, lastPoint.length, lastPoint, 0, lastPoint.length)) {
              System.arraycopy(point, 0, lastPoint, 0, lastPoint.length);
              ordinal++;
              if (addresses != null) {
                addresses.append(new BytesRef(lastPoint));
              }
            } else if (doc == lastDoc) {
              return;
            }
            lastDoc = doc;
            visitor.visitValue(doc, ordinal);
          }
        });
  }

  private void scanPoints(FieldInfo info, ObjIntConsumer<byte[]> consumer) throws IOException {
    reader
        .getPointValues(info.name)
        .intersect(
            new PointValues.IntersectVisitor() {
              @Override
              public PointValues.Relation compare(byte[] minPoint, byte[] maxPoint) {
                return PointValues.Relation.CELL_CROSSES_QUERY;
              }

              @Override
              public void visit(int doc) {
                throw new IllegalStateException(
                    "every cell of [" + info.name + "] crosses the query");
              }

              @Override
              public void visit(int doc, byte[] point) {
                consumer.accept(point, doc);
              }
            });
  }

  private static long decodeNumber(FieldInfo info, byte[] point) {
    if (info.getPointDimensionCount() == 2) {
      return (long) NumericUtils.sortableBytesToInt(point, 0) << Integer.SIZE
          | Integer.toUnsignedLong(NumericUtils.sortableBytesToInt(point, Integer.BYTES));
    }
    return info.getPointNumBytes() == Integer.BYTES
        ? NumericUtils.sortableBytesToInt(point, 0)
        : NumericUtils.sortableBytesToLong(point, 0);
  }

  private record AddressTerms(BytesRefArray addresses) implements TermTable {
    @Override
    public int getTermCount() {
      return addresses.size();
    }

    @Override
    public BytesRef readTerm(int ordinal, BytesRefBuilder buffer) {
      return addresses.get(buffer, ordinal);
    }
  }

  /** Reads each term from the segment, through one iterator that all threads share. */
  private record DocValuesTerms(SortedSetDocValues values) implements TermTable {
    @Override
    public int getTermCount() {
      return Math.toIntExact(values.getValueCount());
    }

    @Override
    public synchronized BytesRef readTerm(int ordinal, BytesRefBuilder buffer) {
      try {
        buffer.copyBytes(values.lookupOrd(ordinal));
        return buffer.get();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
