package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;
import wulan.api.search.SortKey;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SchemaField;
import wulan.engine.index.DocSet;
import wulan.engine.legacy.DecodedLuceneIndex;
import wulan.engine.store.TestIndices;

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
    SchemaField field =
        new IndexSchemas()
            .getSchema(TestIndices.createIndex("{\"city\": {\"type\": \"keyword\"}}"))
            .findField("city");
    SortKey.Field key =
        new SortKey.Field("city", false, SortKey.Mode.MIN, SortKey.MISSING_LAST, null, null);
    DocSet docs = new DocSet();
    docs.resetSpan(0, DocSet.countBlocks(DOC_COUNT));
    docs.fillSpan();

    try (DirectoryReader reader = DirectoryReader.open(directory)) {
      new KeywordSortColumn(key, field)
          .retainFirstDocs(
              new DecodedLuceneIndex(reader.leaves().getFirst().reader()),
              docs,
              DOC_COUNT,
              1,
              null);
    }

    assertThat(docs.containsDoc(0)).isTrue();
  }
}
