package wulan.engine.percolate;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import wulan.api.query.QueryFields;
import wulan.dsl.query.QueryParser;
import wulan.engine.document.IndexSchema;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/**
 * The Lucene fields that index the saved searches of the {@code percolator} field at {@code path}.
 */
public record SavedQueryFields(String path) {
  /** The JSON is split into terms, each of which starts with its index as two bytes. */
  private static final int CHUNK_BYTES = IndexWriter.MAX_TERM_LENGTH - Short.BYTES;

  /**
   * Bound while a copy from another index is validated. Its saved search can name an unmapped
   * field, as release 0.4.0 accepted, if a percolation maps such fields dynamically.
   */
  public static final ScopedValue<Boolean> IS_COPY = ScopedValue.newInstance();

  /** Throws a 400 unless {@code saved} can be compiled for {@code schema}. */
  public static void checkQuery(SavedQuery saved, IndexSchema schema) {
    QueryParser.parseQuery(Json.parseJson(saved.getJson())); // Applies the limits of a request.
    QueryFields.checkWildcardCount(saved.getQuery());
    Set<String> names = new TreeSet<>();
    MappingSignatures.getSignatures(schema)
        .recordLookups(
            names,
            observedSchema ->
                QueryCompiler.createForSavedQuery(observedSchema, 0)
                    .setLimitsNesting(!IS_COPY.isBound())
                    .compileQuery(saved.getQuery()));
    String dynamic = schema.getMapping().root().findString("dynamic");
    if (IS_COPY.isBound() && (dynamic == null || dynamic.equals("true"))) {
      names.removeIf(name -> !name.startsWith("_"));
    }
    saved.checkFields(names, schema);
  }

  /**
   * Adds {@code saved} to {@code document}. If it no longer compiles, it requires nothing, so that
   * each percolation reports it.
   */
  public void addQuery(SavedQuery saved, IndexSchema schema, Document document) throws IOException {
    MappingSignatures signatures = MappingSignatures.getSignatures(schema);
    Set<BytesRef> dependencies = new HashSet<>();
    Requirements requirements;
    try {
      record Compiled(Query query, boolean readsClock) {}
      Compiled compiled =
          signatures.recordDependencies(
              dependencies,
              observedSchema -> {
                QueryCompiler compiler = QueryCompiler.createForSavedQuery(observedSchema, 0);
                return new Compiled(
                    compiler.compileQuery(saved.getQuery()), compiler.hasReadClock());
              });
      requirements =
          new RequirementExtractor(schema, compiled.readsClock).extractRequirements(compiled.query);
    } catch (WulanException | StackOverflowError _) {
      requirements = Requirements.NONE;
    }
    if (saved.readsIndexSettings()) {
      dependencies.add(signatures.getTermOfAllFields());
    }
    dependencies.forEach(
        term -> document.add(new StringField(getSignatures(), term, Field.Store.NO)));
    addRequirements(requirements, document);
    addJson(saved.getJson(), document);
  }

  private void addRequirements(Requirements requirements, Document document) {
    List<Set<Long>> clauses = requirements.listIndexedClauses();
    for (int index = 0; index < clauses.size(); index++) {
      for (long feature : clauses.get(index)) {
        document.add(new StringField(getClause(index), toTerm(feature), Field.Store.NO));
      }
    }
    document.add(new SortedNumericDocValuesField(getClauseCount(), clauses.size()));
    requirements
        .ranges()
        .forEach(
            (dimension, range) -> {
              if (range.min() > Long.MIN_VALUE) {
                document.add(new SortedNumericDocValuesField(getMinimum(dimension), range.min()));
              }
              if (range.max() < Long.MAX_VALUE) {
                document.add(new SortedNumericDocValuesField(getMaximum(dimension), range.max()));
              }
            });
  }

  private void addJson(byte[] json, Document document) {
    for (int start = 0; start < json.length; start += CHUNK_BYTES) {
      int length = Math.min(CHUNK_BYTES, json.length - start);
      ByteBuffer chunk = ByteBuffer.allocate(Short.BYTES + length);
      chunk.putShort((short) (start / CHUNK_BYTES)).put(json, start, length);
      document.add(new SortedSetDocValuesField(getJson(), new BytesRef(chunk.array())));
    }
  }

  /** {@code chunks} are the values of {@link #getJson}, positioned on a document. */
  static SavedQuery readQuery(SortedSetDocValues chunks) throws IOException {
    ByteArrayOutputStream json = new ByteArrayOutputStream(0);
    for (int remaining = chunks.docValueCount(); remaining > 0; remaining--) {
      BytesRef chunk = chunks.lookupOrd(chunks.nextOrd());
      json.write(chunk.bytes, chunk.offset + Short.BYTES, chunk.length - Short.BYTES);
    }
    return new SavedQuery(json.toByteArray());
  }

  static BytesRef toTerm(long feature) {
    return new BytesRef(ByteBuffer.allocate(Long.BYTES).putLong(feature).array());
  }

  String getJson() {
    return path + "._json";
  }

  String getSignatures() {
    return path + "._signatures";
  }

  String getClause(int index) {
    return path + "._clause" + index;
  }

  String getClauseCount() {
    return path + "._clause_count";
  }

  String getMinimum(String dimension) {
    return path + "._min." + dimension;
  }

  String getMaximum(String dimension) {
    return path + "._max." + dimension;
  }
}
