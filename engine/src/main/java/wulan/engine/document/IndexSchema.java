package wulan.engine.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.document.Document;
import org.apache.lucene.search.Sort;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.engine.index.Cancellation;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.runtime.Wildcards;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;
import wulan.state.mapping.TypeVariant;
import wulan.state.settings.Settings;

/** One version of an index's mapping and settings, compiled for Lucene. Thread-safe. */
public class IndexSchema {
  /** The field in which each nested document has the path of its nested object as a term. */
  public static final String NESTED_PATH_FIELD = "_nested_path";

  /** The field that lists a document's fields in which {@code ignore_malformed} skipped a value. */
  public static final String IGNORED_FIELD = "_ignored";

  /** The field that lists a document's fields that have neither doc values nor norms. */
  public static final String FIELD_NAMES_FIELD = "_field_names";

  private final Mapping mapping;
  private final Settings settings;
  private final IndexAnalyzers analyzers;
  private final Similarities similarities;
  private final SchemaField root;
  private final Map<String, SchemaField> fields = new HashMap<>();
  private final List<SchemaField> constantFields = new ArrayList<>();
  private final List<SchemaField> vectorFields = new ArrayList<>();
  private final List<String> leafPaths;
  private final boolean nestedFields;
  private final int maxNestedObjectCount;
  private final int maxFieldCount;
  private final SourceCostTable costTable;
  private final @Nullable Sort indexSort;
  private final Analyzer indexAnalyzer = new PerFieldAnalyzer(SchemaField::getIndexAnalyzer);
  private final Analyzer searchAnalyzer = new PerFieldAnalyzer(SchemaField::getSearchAnalyzer);

  /** The schema of the last older mapping version that an operation has needed. */
  private volatile @Nullable IndexSchema earlierSchema;

  protected IndexSchema(Mapping mapping, Settings settings, IndexAnalyzers analyzers) {
    this.mapping = mapping;
    this.settings = settings;
    this.analyzers = analyzers;
    root = new SchemaField(mapping.root(), null, settings, analyzers);
    for (FieldMapping definition : mapping.fields().values()) {
      SchemaField parent = fields.getOrDefault(definition.getParentPath(), root);
      SchemaField field = new SchemaField(definition, parent, settings, analyzers);
      parent.addChild(field);
      fields.put(definition.path(), field);
      // Until its declared multi-fields are added, a field has only its implicit ones.
      field.multiFields.forEach(implicit -> fields.put(implicit.getPath(), implicit));
      if (definition.findVariant() == TypeVariant.CONSTANT_KEYWORD) {
        constantFields.add(field);
      } else if (definition.type() == FieldType.KNN_VECTOR) {
        vectorFields.add(field);
      }
    }
    leafPaths =
        fields.keySet().stream()
            .filter(path -> !requireNonNull(fields.get(path)).getType().isContainer())
            .sorted()
            .toList();
    nestedFields = mapping.hasNestedFields();
    maxNestedObjectCount = IndexSettings.MAX_NESTED_OBJECT_COUNT.getValue(settings);
    maxFieldCount = Math.max(fields.size(), IndexSettings.MAX_FIELD_COUNT.getValue(settings));
    costTable = new SourceCostTable(root, fields);
    similarities = new Similarities(mapping, settings);
    indexSort = IndexSorts.createSort(mapping, settings);
  }

  public Similarities getSimilarities() {
    return similarities;
  }

  public Mapping getMapping() {
    return mapping;
  }

  public Settings getSettings() {
    return settings;
  }

  public IndexAnalyzers getAnalyzers() {
    return analyzers;
  }

  /** Returns the field or object at {@code path}, or the target of an alias; null if unmapped. */
  public @Nullable SchemaField findField(String path) {
    SchemaField field = fields.get(path);
    if (field == null) {
      return findKeyOfFlatObject(path);
    }
    return field.getType() == FieldType.ALIAS
        ? fields.get(field.getMapping().findString("path"))
        : field;
  }

  private @Nullable SchemaField findKeyOfFlatObject(String path) {
    for (int end = path.indexOf('.'); end > 0; end = path.indexOf('.', end + 1)) {
      String parentPath = path.substring(0, end);
      SchemaField parent = fields.containsKey(parentPath) ? findField(parentPath) : null;
      if (parent == null) {
        return null;
      }
      SchemaField keyedField = parent.findKeyedField();
      if (keyedField != null) {
        return new SchemaField(
            keyedField.getMapping(), parent, settings, analyzers, path.substring(end + 1));
      }
    }
    return null;
  }

  /**
   * Returns the distinct fields, without objects, whose paths match {@code pattern}, in path order.
   */
  public List<SchemaField> findFields(String pattern) {
    return findFieldsByName(pattern).values().stream().distinct().toList();
  }

  /**
   * Returns the paths that {@code field} indexes: its own or its parent's, and those copied to it.
   */
  public List<String> listSourcePaths(SchemaField field) {
    return listSourcePaths(mapping, field);
  }

  private static List<String> listSourcePaths(Mapping mapping, SchemaField field) {
    String sourcePath = field.getSourcePath();
    // The shingles of a multi-field have the source of that field's parent.
    FieldMapping source = mapping.getField(sourcePath);
    if (source != null && source.multiField()) {
      sourcePath = source.getParentPath();
    }
    List<String> paths = new ArrayList<>(List.of(sourcePath));
    for (FieldMapping other : mapping.fields().values()) {
      if (other.getList("copy_to").contains(sourcePath)) {
        paths.add(other.path());
      }
    }
    return paths;
  }

  /** Returns the origin for analyzing the texts of {@code field} in any stored document. */
  public StepBudget.Origin getTextOrigin(SchemaField field) {
    return analyzers.mayPredateLimits()
            && isAnalyzedOnWrite(field)
            && isValidatedAtEveryVersion(field)
        ? analyzers.getValidatedTextOrigin()
        : analyzers.getStoredTextOrigin();
  }

  /**
   * Returns whether a write runs the analysis of {@code field} on the texts of all its source
   * paths.
   */
  private boolean isAnalyzedOnWrite(SchemaField field) {
    return (field.isIndexed() || field.hasDocValues())
        && listSourcePaths(field).stream()
            .map(path -> requireNonNull(fields.get(path)).getMapping())
            .allMatch(
                source ->
                    source.type().isString()
                        && !source.multiField()
                        && hasEnabledAncestors(source));
  }

  private boolean isValidatedAtEveryVersion(SchemaField field) {
    List<String> sourcePaths = listSourcePaths(field);
    LongStream revisionVersions =
        Stream.concat(Stream.of(field.getPath()), sourcePaths.stream())
            .flatMap(path -> requireNonNull(fields.get(path)).getMapping().revisions().stream())
            .mapToLong(FieldMapping.Revision::sinceVersion);
    return LongStream.concat(LongStream.of(1), revisionVersions)
        .distinct()
        .allMatch(version -> listValidatedPaths(field, version).containsAll(sourcePaths));
  }

  private boolean hasEnabledAncestors(FieldMapping field) {
    SchemaField parent = fields.getOrDefault(field.getParentPath(), root);
    return parent.getMapping().getBoolean("enabled", true)
        && (parent == root || hasEnabledAncestors(parent.getMapping()));
  }

  /**
   * Returns the source paths all of whose texts for {@code field} a write at {@code mappingVersion}
   * has analyzed too.
   */
  List<String> listValidatedPaths(SchemaField field, long mappingVersion) {
    Mapping earlierMapping = mapping.getAtVersion(mappingVersion);
    FieldMapping earlierField = earlierMapping.fields().get(field.getPath());
    return earlierField == null
            || earlierField.getInt("ignore_above", Integer.MAX_VALUE) < field.ignoreAbove
        ? List.of()
        : listSourcePaths(earlierMapping, field);
  }

  /**
   * As {@link #findFields}, but by the matching path, so that an alias is listed beside its target.
   */
  public Map<String, SchemaField> findFieldsByName(String pattern) {
    Map<String, SchemaField> matches = new LinkedHashMap<>();
    if (!Wildcards.isPattern(pattern)) {
      SchemaField field = findField(pattern);
      if (field != null && !field.getType().isContainer()) {
        matches.put(pattern, field);
      }
      return matches;
    }
    Cancellation.getCurrent().countSteps(leafPaths.size());
    for (String path : leafPaths) {
      if (Wildcards.matchesPattern(pattern, path)) {
        matches.put(path, requireNonNull(findField(path)));
      }
    }
    return matches;
  }

  /**
   * Returns the part of a {@code search_as_you_type} field whose terms have {@code wordCount}
   * words, or null if it has none or {@code field} is no part of such a field.
   */
  public @Nullable SchemaField findShingleField(SchemaField field, int wordCount) {
    SchemaField base =
        field.getMapping().findParameter(ImplicitFields.SHINGLE_SIZE) == null
            ? field
            : requireNonNull(fields.get(field.getMapping().getParentPath()));
    if (base.getMapping().findVariant() != TypeVariant.SEARCH_AS_YOU_TYPE) {
      return null;
    }
    return wordCount == 1 ? base : fields.get(base.getPath() + "._" + wordCount + "gram");
  }

  public boolean hasNestedFields() {
    return nestedFields;
  }

  /** Returns the analyzer of each field at index time; for a keyword field, its normalizer. */
  public Analyzer getIndexAnalyzer() {
    return indexAnalyzer;
  }

  public Analyzer getSearchAnalyzer() {
    return searchAnalyzer;
  }

  /** Returns a configured or built-in analyzer, or throws a 400. */
  public Analyzer getAnalyzer(String name) {
    return analyzers.getAnalyzer(name).analyzer();
  }

  /** Returns the sort of {@code index.sort.*}, or null. */
  public @Nullable Sort getIndexSort() {
    return indexSort;
  }

  /**
   * Throws a 400 if a write of {@code source} as a new document would be refused. Returns the
   * schema after that write, which has the source's dynamic fields.
   */
  public IndexSchema checkNewSource(String id, byte[] source) {
    JsonNode patch = new SourceValidator(this, id, source, () -> null).validateSource();
    return patch == null ? this : new IndexSchema(mapping.mergePatch(patch), settings, analyzers);
  }

  /**
   * Converts a write into a block of Lucene documents with only the fields of its mapping version:
   * nested documents first, the root last. Text is analyzed later, by {@link #getIndexAnalyzer}.
   */
  public List<Document> parseDocument(Operation operation) {
    return StepBudget.runInStoredScope(
        analyzers.getValidatedTextOrigin(),
        () ->
            SourceIndexer.parseDocuments(
                getSchemaAt(operation.mappingVersion()),
                operation.id(),
                requireNonNull(operation.source()),
                operation.isFormat1(),
                SourceIndexer.MAX_DOCUMENT_BYTES));
  }

  /**
   * Returns a generous estimate of the heap that indexing {@code operation} takes. It decodes no
   * value, so it is often ten times too high.
   */
  public long estimateIndexingBytes(Operation operation) {
    return operation.isDelete()
        ? 0
        : getSchemaAt(operation.mappingVersion())
            .costTable
            .estimateBytes(operation.getPartialSource());
  }

  /** Selects the large values that {@link #parseDocument} needs at {@code mappingVersion}. */
  public ValueSelector selectIndexedValues(long mappingVersion) {
    return new IndexedValues(getSchemaAt(mappingVersion).root);
  }

  private IndexSchema getSchemaAt(long mappingVersion) {
    IndexSchema schema = mappingVersion >= mapping.version() ? this : earlierSchema;
    if (schema == null || (schema != this && schema.mapping.version() != mappingVersion)) {
      schema = new IndexSchema(mapping.getAtVersion(mappingVersion), settings, analyzers);
      earlierSchema = schema;
    }
    return schema;
  }

  public List<SchemaField> getVectorFields() {
    return vectorFields;
  }

  List<SchemaField> getConstantFields() {
    return constantFields;
  }

  SchemaField getRoot() {
    return root;
  }

  int getMaxNestedObjectCount() {
    return maxNestedObjectCount;
  }

  /** Returns the most fields that the mapping can have once a document has added its own. */
  int getMaxFieldCount() {
    return maxFieldCount;
  }

  SourceCostTable getCostTable() {
    return costTable;
  }

  private final class PerFieldAnalyzer extends DelegatingAnalyzerWrapper {
    private final Function<SchemaField, NamedAnalyzer> selector;

    PerFieldAnalyzer(Function<SchemaField, NamedAnalyzer> selector) {
      super(PER_FIELD_REUSE_STRATEGY);
      this.selector = selector;
    }

    @Override
    protected Analyzer getWrappedAnalyzer(String fieldName) {
      return selector.apply(fields.getOrDefault(fieldName, root)).analyzer();
    }

    @Override
    public int getPositionIncrementGap(String fieldName) {
      return fields.getOrDefault(fieldName, root).getPositionIncrementGap();
    }
  }
}
