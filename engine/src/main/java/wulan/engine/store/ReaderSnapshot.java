package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;

/** A snapshot whose reference count is that of its reader. */
record ReaderSnapshot(DirectoryReader reader, long visibleSeqNo, boolean isInSeqNoOrder)
    implements ShardSnapshot {
  static final String SOURCE_FIELD = "_source";

  @Override
  public IndexReader getReader() {
    return reader;
  }

  @Override
  public long getVisibleSeqNo() {
    return visibleSeqNo;
  }

  @Override
  public @Nullable FixedBitSet getRootDocuments(LeafReaderContext leaf) throws IOException {
    if (!leaf.reader().getMetaData().hasBlocks()) {
      return null;
    }
    FixedBitSet roots = new FixedBitSet(leaf.reader().maxDoc());
    roots.or(DocValues.getNumeric(leaf.reader(), MetaFields.PRIMARY_TERM));
    return roots;
  }

  @Override
  public String getId(LeafReaderContext leaf, int doc) throws IOException {
    return new String(requireNonNull(readStoredField(leaf, doc, MetaFields.ID)), UTF_8);
  }

  @Override
  public byte[] getSource(LeafReaderContext leaf, int doc) throws IOException {
    return requireNonNull(readStoredField(leaf, doc, SOURCE_FIELD));
  }

  @Override
  public @Nullable String getRouting(LeafReaderContext leaf, int doc) throws IOException {
    byte[] routing = readStoredField(leaf, doc, MetaFields.ROUTING);
    return routing == null ? null : new String(routing, UTF_8);
  }

  @Override
  public long getSeqNo(LeafReaderContext leaf, int doc) throws IOException {
    return readNumber(leaf, doc, MetaFields.SEQ_NO);
  }

  @Override
  public long getPrimaryTerm(LeafReaderContext leaf, int doc) throws IOException {
    return readNumber(leaf, doc, MetaFields.PRIMARY_TERM);
  }

  @Override
  public long getVersion(LeafReaderContext leaf, int doc) throws IOException {
    return readNumber(leaf, doc, MetaFields.VERSION);
  }

  @Override
  public void retain() {
    reader.incRef();
  }

  @Override
  public void close() {
    try {
      reader.decRef();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long readNumber(LeafReaderContext leaf, int doc, String field) throws IOException {
    NumericDocValues values = DocValues.getNumeric(leaf.reader(), field);
    Invariants.check(values.advanceExact(doc), "document %s has no %s", doc, field);
    return values.longValue();
  }

  private static byte @Nullable [] readStoredField(LeafReaderContext leaf, int doc, String field)
      throws IOException {
    var visitor =
        new StoredFieldVisitor() {
          byte @Nullable [] value;

          @Override
          public Status needsField(FieldInfo info) {
            return value != null ? Status.STOP : info.name.equals(field) ? Status.YES : Status.NO;
          }

          @Override
          public void binaryField(FieldInfo info, byte[] bytes) {
            value = bytes;
          }
        };
    leaf.reader().storedFields().document(doc, visitor);
    return visitor.value;
  }
}
