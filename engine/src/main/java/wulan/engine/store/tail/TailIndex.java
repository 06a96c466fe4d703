package wulan.engine.store.tail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.FieldNumbers;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermLookup;
import wulan.engine.vector.TailVectors;
import wulan.engine.vector.VectorColumn;
import wulan.engine.vector.VectorField;

/**
 * An append-only index on the heap that can be searched while it is written. One thread at a time
 * calls its methods. A view that is safely published is read without locks.
 *
 * <p>It supports postings with positions, norms, vectors, and numeric, sorted numeric and sorted
 * set doc values.
 */
public final class TailIndex {
  /** The documents that were added before {@link #createView}. Immutable. */
  private static final class View implements SegmentIndex {
    private static final TailField.View MISSING_FIELD = new TailField.View(null, null, null);

    private final FieldInfos fieldInfos;
    private final FieldNumbers numbers;
    private final TailField.View[] fields;
    private final Map<String, VectorColumn> vectorColumns;
    private final int docCount;

    private View(
        FieldInfos fieldInfos,
        FieldNumbers numbers,
        TailField.View[] fields,
        Map<String, VectorColumn> vectorColumns,
        int docCount) {
      this.vectorColumns = vectorColumns;
      this.numbers = numbers;
      this.fieldInfos = fieldInfos;
      this.fields = fields;
      this.docCount = docCount;
    }

    private TailField.View getField(String name) {
      int number = numbers.findNumber(name);
      return number == fields.length ? MISSING_FIELD : fields[number];
    }

    @Override
    public int getMaxDoc() {
      return docCount;
    }

    @Override
    public FieldInfos getFieldInfos() {
      return fieldInfos;
    }

    @Override
    public @Nullable Column findColumn(String field) {
      return getField(field).values();
    }

    @Override
    public @Nullable Column findNorms(String field) {
      return getField(field).norms();
    }

    @Override
    public Map<String, VectorColumn> getVectorColumns() {
      return vectorColumns;
    }

    @Override
    public TermLookup startLookup(String field, BytesRef term) {
      TailTerms terms = getField(field).terms();
      return terms == null ? TermLookup.EMPTY : new TailTerms.Lookup(terms, term);
    }

    @Override
    public void prefetchObjects(Prefetcher prefetcher) {
      prefetcher.consumeValue(fields.length);
    }

    @Override
    public @Nullable Terms findTerms(String field) {
      return getField(field).terms();
    }
  }

  /** One for each thread instead of each tail, so that it stays in the processor's cache. */
  private static final ThreadLocal<TokenBatch> BATCH = ThreadLocal.withInitial(TokenBatch::new);

  private final Map<String, TailField> fieldsByName = new HashMap<>();
  private final List<TailField> fields = new ArrayList<>();
  private final TailVectors vectors = new TailVectors();
  private @Nullable FieldInfos fieldInfos;
  private FieldNumbers numbers = new FieldNumbers(Map.of());
  private int docCount;

  /** The numbers of the fields that the current document has. */
  private int[] documentFields = {};

  private int documentFieldCount;

  /** Analyzes {@code document}, and adds it with the next doc ID. */
  public void addDocument(Iterable<IndexableField> document, Analyzer analyzer) throws IOException {
    addDocument(AnalyzedDocument.analyzeDocument(document, analyzer));
  }

  /** Adds a document with the next doc ID. */
  public void addDocument(AnalyzedDocument document) {
    for (VectorField vector : document.getVectors()) {
      vectors.addVector(docCount, vector);
    }
    addValues(document, _ -> false);
    finishDocument();
  }

  /** Adds the values of {@code document}, without its vectors, to the current document. */
  public void addValues(AnalyzedDocument document, Predicate<String> isOmittedField) {
    TokenBatch batch = BATCH.get();
    batch.count = 0; // An exception can have left tokens.
    AnalyzedDocument.Reader reader = new AnalyzedDocument.Reader(document);
    for (int index = 0; index < document.getValueCount(); index++) {
      String name = document.getFieldName(index);
      ValueKind kind = reader.readKind();
      if (isOmittedField.test(name)) {
        reader.skipValue(kind);
      } else {
        prepareField(name, kind).addValue(kind, reader, batch);
      }
    }
  }

  /** Adds a value to the numeric doc values of the current document. */
  public void addNumber(String field, long value) {
    prepareField(field, ValueKind.NUMBER).addNumber(value);
  }

  /** Ends the current document, which gets the next doc ID. */
  public void finishDocument() {
    for (int index = 0; index < documentFieldCount; index++) {
      fields.get(documentFields[index]).finishDocument();
    }
    documentFieldCount = 0;
    docCount++;
  }

  private TailField prepareField(String name, ValueKind kind) {
    TailField field = fieldsByName.get(name);
    if (field == null) {
      field = new TailField(name, fields.size());
      fieldsByName.put(name, field);
      fields.add(field);
      documentFields = TailArrays.growArray(documentFields, fields.size());
    }
    if (field.prepareStructures(kind)) {
      fieldInfos = null;
    }
    if (field.startDocument(docCount)) {
      documentFields[documentFieldCount++] = field.getNumber();
    }
    return field;
  }

  public int getDocCount() {
    return docCount;
  }

  int getFieldCount() {
    return fields.size();
  }

  public SegmentIndex createView() {
    if (fieldInfos == null) {
      fieldInfos =
          new FieldInfos(fields.stream().map(TailField::createFieldInfo).toArray(FieldInfo[]::new));
      numbers = FieldNumbers.getShared(fieldInfos);
    }
    TailField.View[] views = new TailField.View[fields.size()];
    for (int number = 0; number < views.length; number++) {
      views[number] = fields.get(number).createView();
    }
    return new View(fieldInfos, numbers, views, vectors.createViews(), docCount);
  }

  /** Returns the heap size of the arrays, in time proportional to the field count. */
  public long getMemoryBytes() {
    long bytes = vectors.getMemoryBytes();
    for (TailField field : fields) {
      bytes += field.getMemoryBytes();
    }
    return bytes;
  }
}
