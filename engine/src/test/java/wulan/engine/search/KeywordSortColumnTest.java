package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;
import wulan.api.search.SortKey;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SchemaField;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.legacy.DecodedLuceneIndex;
import wulan.engine.store.TestIndices;
import wulan.engine.store.tail.TailIndex;

class KeywordSortColumnTest {
  private static final int DOC_COUNT = 640;

  @Test
  void keepsTheFirstDocumentOfASegmentWhoseTermsHaveNoOrdinals() throws IOException {
    ByteBuffersDirectory directory = new ByteBuffersDirectory();
    try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig())) {
      for (int doc = 0; doc < DOC_COUNT; doc++) {
        writer.addDocument(List.of(new KeywordField("city", "city" + doc, Field.Store.NO)));
      }
    }
    DocSet docs = createFullSet();

    try (DirectoryReader reader = DirectoryReader.open(directory)) {
      createColumn()
          .retainFirstDocs(
              new DecodedLuceneIndex(reader.leaves().getFirst().reader()),
              docs,
              DOC_COUNT,
              1,
              null);
    }

    assertThat(docs.containsDoc(0)).isTrue();
  }

  @Test
  void keepsOnlyTheTiesOfTheLastTermThatHaveTheLowestKeys() throws IOException {
    TailIndex tail = new TailIndex();
    try (KeywordAnalyzer analyzer = new KeywordAnalyzer()) {
      for (int doc = 0; doc < DOC_COUNT; doc++) {
        String city = doc == 7 ? "a" : doc % 8 == 0 ? "b" : "c";
        tail.addDocument(
            List.of(
                new KeywordField("city", city, Field.Store.NO),
                new NumericDocValuesField("key", Math.abs(2 * doc - 161))),
            analyzer);
      }
    }
    SegmentIndex index = tail.createView();
    DocSet docs = createFullSet();
    docs.removeDoc(80);

    createColumn().retainFirstDocs(index, docs, DOC_COUNT - 1, 4, index.findColumn("key"));

    assertThat(IntStream.range(0, DOC_COUNT).filter(docs::containsDoc))
        .containsExactly(7, 72, 88, 96);
  }

  private static KeywordSortColumn createColumn() {
    SchemaField field =
        new IndexSchemas()
            .getSchema(TestIndices.createIndex("{\"city\": {\"type\": \"keyword\"}}"))
            .findField("city");
    return new KeywordSortColumn(
        new SortKey.Field("city", false, SortKey.Mode.MIN, SortKey.MISSING_LAST, null, null),
        field);
  }

  private static DocSet createFullSet() {
    DocSet docs = new DocSet();
    docs.resetSpan(0, DocSet.countBlocks(DOC_COUNT));
    docs.fillSpan();
    return docs;
  }
}
