package wulan.engine.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import wulan.engine.index.SegmentIndex;

/** Segments with many more fields than documents. */
class WideSegmentTest {
  private static final int FIELD_COUNT = 5_000;

  @Test
  void releasesTheObjectsOfItsFieldsAndDecodesThemAgain() throws IOException {
    SegmentIndex tail =
        RandomSegments.indexDocuments(
            2,
            doc -> {
              Document document = new Document();
              for (int field = doc; field < FIELD_COUNT; field += 2) {
                document.add(new StringField("a" + field, "v" + field, Field.Store.NO));
              }
              return document;
            });
    StoredIndex index = writeIndex(tail);
    WeakReference<Terms> terms = new WeakReference<>(index.findTerms("a7"));

    // Tables of other segments displace this one's.
    FieldTable otherTable = writeIndex(tail).getTable();
    long tableCount = FieldTable.Evictable.MAX_RETAINED_BYTES / otherTable.estimateBytes() + 1;
    for (int count = 0; count < tableCount; count++) {
      new FieldTable.Evictable(() -> otherTable).getTable();
    }
    System.gc();

    assertThat(terms.get()).isNull();
    assertThat(index.getFieldInfos().size()).isEqualTo(FIELD_COUNT);
    assertThat(index.findPostings("a7", new BytesRef("v7")).getDocFreq()).isEqualTo(1);
    assertThat(index.findPostings("a7", new BytesRef("v8"))).isNull();
  }

  private static StoredIndex writeIndex(SegmentIndex tail) throws IOException {
    return RandomSegments.mergeSegments(
            List.of(new IndexMerger.Input(tail, null, null)), RandomSegments.createGoal(Map.of()))
        .index();
  }
}
