package wulan.engine.store.tail;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.index.Column;
import wulan.engine.index.SegmentIndex;

class TailIndexTest {
  private final Analyzer analyzer = new WhitespaceAnalyzer();
  private final TailIndex index = new TailIndex();

  @Test
  void separatesTheTermsOfDocValuesFromThoseOfPostings() throws IOException {
    index.addDocument(List.of(new KeywordField("city", "medan", Field.Store.NO)), analyzer);
    SegmentIndex earlier = index.createView();
    index.addDocument(
        List.of(new SortedSetDocValuesField("city", new BytesRef("batam"))), analyzer);
    index.addDocument(List.of(new KeywordField("city", "solo", Field.Store.NO)), analyzer);

    SegmentIndex view = index.createView();
    assertThat(List.of(readCity(view, 0), readCity(view, 1), readCity(view, 2)))
        .containsExactly("medan", "batam", "solo");
    assertThat(view.findPostings("city", new BytesRef("batam"))).isNull();
    assertThat(view.findPostings("city", new BytesRef("solo")).getDocFreq()).isEqualTo(1);
    assertThat(readCity(earlier, 0)).isEqualTo("medan");
  }

  @Test
  void skipsOmittedValuesOfEveryKind() throws IOException {
    String longTerm = "x".repeat(20_000);
    AnalyzedDocument document =
        AnalyzedDocument.analyzeDocument(
            List.of(
                new TextField("text", "meja ".repeat(10_000), Field.Store.NO),
                new KeywordField("keyword", longTerm, Field.Store.NO),
                new SortedSetDocValuesField("address", new BytesRef(longTerm)),
                new SortedNumericDocValuesField("number", -1),
                new KeywordField("city", longTerm, Field.Store.NO)),
            analyzer);
    index.addValues(document, Set.of("text", "keyword", "address", "number")::contains);
    index.finishDocument();

    SegmentIndex view = index.createView();
    assertThat(view.getFieldInfos()).extracting(FieldInfo::getName).containsExactly("city");
    assertThat(readCity(view, 0)).isEqualTo(longTerm);
  }

  /** The limit of a document's indexing cost counts the bytes of a term only once. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void keepsARepeatedTermOnceInALargeBlock(int docCount) throws IOException {
    int tokenCount = 40_000;
    String first = "a".repeat(250);
    String second = "b".repeat(250);
    Document document = new Document();
    String text = (first + " " + second + " ").repeat(tokenCount / docCount / 2);
    document.add(new TextField("text", text, Field.Store.NO));
    document.add(new KeywordField("city", second, Field.Store.NO));
    List<AnalyzedDocument> block =
        AnalyzedDocument.analyzeBlock(Collections.nCopies(docCount, document), analyzer);
    assertThat(block.stream().mapToLong(AnalyzedDocument::getMemoryBytes).sum())
        .isLessThan(16L * tokenCount);

    block.forEach(index::addDocument);
    SegmentIndex view = index.createView();
    assertThat(readCity(view, docCount - 1)).isEqualTo(second);
    TermsEnum terms = view.findTerms("text").iterator();
    for (String expected : List.of(first, second)) {
      assertThat(terms.next().utf8ToString()).isEqualTo(expected);
      assertThat(terms.docFreq()).isEqualTo(docCount);
      assertThat(terms.totalTermFreq()).isEqualTo(tokenCount / 2);
    }
    assertThat(terms.next()).isNull();
  }

  /** {@code denseCount} documents have one value, the next has two, and one more has none. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100, 65_534, 65_535, 65_536, 70_000})
  void columnKeepsItsValuesWhenItStopsBeingDense(int denseCount) {
    ValueColumn column = new ValueColumn();
    for (int doc = 0; doc < denseCount; doc++) {
      column.addValue(3L * doc);
      column.finishDocument(doc);
    }
    column.addValue(-2);
    column.addValue(-1);
    column.finishDocument(denseCount);
    column.addValue(7);
    column.finishDocument(denseCount + 2);

    Column view = column.createView(null);
    for (int doc = 0; doc < denseCount; doc++) {
      assertThat(view.readValue(doc)).isEqualTo(3L * doc);
      assertThat(view.getValueCount(doc)).isOne();
    }
    assertThat(view.getValueCount(denseCount)).isEqualTo(2);
    assertThat(view.findNextDoc(denseCount + 1)).isEqualTo(denseCount + 2);
    assertThat(view.readValue(denseCount + 2)).isEqualTo(7);
  }

  private static String readCity(SegmentIndex view, int doc) throws IOException {
    Column column = view.findColumn("city");
    return column
        .getTerms()
        .readTerm((int) column.readValue(doc), new BytesRefBuilder())
        .utf8ToString();
  }
}
