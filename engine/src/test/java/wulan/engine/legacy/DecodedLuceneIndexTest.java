package wulan.engine.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.DoublePoint;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.InetAddressPoint;
import org.apache.lucene.document.IntPoint;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.NumericUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.column.EncodedPoints;
import wulan.engine.field.IpHandler;
import wulan.engine.index.Column;
import wulan.engine.index.FieldLengths;
import wulan.engine.index.LiveDocuments;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.state.mapping.GeoPoint;

class DecodedLuceneIndexTest {
  /** Without them, the next default codec of Lucene would make the segments of 0.1.0 unreadable. */
  @Test
  void hasTheCodecsOfEarlierLuceneReleases() {
    assertThat(Codec.availableCodecs()).contains("Lucene101");
  }

  /** Release 0.1.0 stored a field with {@code doc_values: false} as points only. */
  @Test
  void decodesPointsIntoColumns() throws IOException {
    Document document = new Document();
    document.add(new IntPoint("count", 9));
    document.add(new IntPoint("count", -3));
    document.add(new DoublePoint("area", -2.5));
    document.add(new LatLonPoint("place", -6.2, -106.8));
    for (String address : List.of("10.0.0.2", "10.0.0.1", "10.0.0.2")) {
      document.add(new InetAddressPoint("host", InetAddress.ofLiteral(address)));
    }
    ByteBuffersDirectory directory = new ByteBuffersDirectory();
    try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig())) {
      writer.addDocuments(List.of(new Document(), document));
    }
    try (DirectoryReader reader = DirectoryReader.open(directory)) {
      SegmentIndex index = new DecodedLuceneIndex(reader.leaves().getFirst().reader());
      assertThat(readValues(index.findColumn("count"))).containsExactly(-3L, 9L);
      assertThat(readValues(index.findColumn("area")))
          .containsExactly(NumericUtils.doubleToSortableLong(-2.5));
      assertThat(readValues(index.findColumn("place")))
          .containsExactly(EncodedPoints.encodePoint(new GeoPoint(-6.2, -106.8)));
      Column hosts = index.findColumn("host");
      assertThat(readValues(hosts))
          .map(ordinal -> hosts.getTerms().readTerm(ordinal.intValue(), new BytesRefBuilder()))
          .containsExactly(
              IpHandler.encodeAddress("10.0.0.1"), IpHandler.encodeAddress("10.0.0.2"));
      assertThat(DocValues.getSortedSet(new SegmentReader(index, null, 2), "host").nextDoc())
          .isEqualTo(1);
    }
  }

  @Test
  void excludesDeletedDocumentsFromStatistics() throws IOException {
    ByteBuffersDirectory directory = new ByteBuffersDirectory();
    try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig())) {
      for (String text : List.of("sepeda ".repeat(333), "sepeda mobil ".repeat(77))) {
        writer.addDocument(List.of(new TextField("title", text, Field.Store.NO)));
      }
    }
    try (DirectoryReader reader = DirectoryReader.open(directory);
        FieldLengths lengths = new FieldLengths()) {
      SegmentIndex index = new DecodedLuceneIndex(reader.leaves().getFirst().reader());
      SegmentReader live =
          new SegmentReader(
              index, new LiveDocuments(new FixedBitSet(new long[] {1}, 2), lengths, null), 1);
      assertThat(live.docFreq(new Term("title", "sepeda"))).isEqualTo(1);
      assertThat(live.docFreq(new Term("title", "mobil"))).isZero();
      assertThat(live.getDocCount("title")).isEqualTo(1);
      assertThat(live.getSumTotalTermFreq("title")).isEqualTo(333);
    }
  }

  @Test
  void opensColumnsOfManyValuesWithoutCopyingThemToTheHeap(@TempDir Path path) throws IOException {
    int docCount = 2000;
    int valueCount = 50;
    // A ByteBuffersDirectory allocates for each read, until the JIT compiler removes that.
    MMapDirectory directory = new MMapDirectory(path);
    try (IndexWriter writer =
        new IndexWriter(directory, new IndexWriterConfig().setRAMBufferSizeMB(256))) {
      for (int doc = 0; doc < docCount; doc++) {
        Document document = new Document();
        for (int value = doc * valueCount;
            doc % 7 != 3 && value < (doc + 1) * valueCount;
            value++) {
          document.add(new SortedSetDocValuesField("url", formatUrl(value)));
          document.add(new SortedNumericDocValuesField("size", value));
          document.add(new IntPoint("count", value));
        }
        writer.addDocument(document);
      }
    }
    try (DirectoryReader reader = DirectoryReader.open(directory)) {
      LeafReader leaf = reader.leaves().getFirst().reader();
      ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
      for (String field : List.of("url", "size", "count")) {
        // Loads the classes, which allocates too.
        new DecodedLuceneIndex(leaf).findColumn(field);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        Column column = new DecodedLuceneIndex(leaf).findColumn(field);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
            .isLessThan(4L * docCount * valueCount);

        for (int doc = docCount - 1; doc >= 0; doc--) {
          int start = column.findValueIndex(doc);
          assertThat(start == Column.NO_VALUE).isEqualTo(doc % 7 == 3);
          for (int offset = 0; start >= 0 && offset < valueCount; offset++) {
            long value = column.getValue(start + offset);
            if (column.getTerms() == null) {
              assertThat(value).isEqualTo(doc * valueCount + offset);
            } else {
              assertThat(column.getTerms().readTerm((int) value, new BytesRefBuilder()))
                  .isEqualTo(formatUrl(doc * valueCount + offset));
            }
          }
        }
      }
    }
  }

  private static BytesRef formatUrl(int number) {
    return new BytesRef("https://example.com/images/%08d.jpg".formatted(number));
  }

  private static List<Long> readValues(Column column) {
    assertThat(column.findValueIndex(0)).isEqualTo(Column.NO_VALUE);
    int start = column.findValueIndex(1);
    return IntStream.range(start, start + column.getValueCount(1))
        .mapToObj(column::getValue)
        .toList();
  }
}
