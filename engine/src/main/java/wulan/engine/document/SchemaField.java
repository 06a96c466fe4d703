package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.engine.analysis.ShingleAnalyzer;
import wulan.engine.field.FieldHandler;
import wulan.engine.field.FlatObjectHandler;
import wulan.engine.field.NumberEncoding;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.MappingErrors;
import wulan.state.mapping.TypeVariant;
import wulan.state.settings.Settings;

/**
 * A field or object of an {@link IndexSchema}. Its {@link FieldHandler} converts its values.
 * Immutable once the schema is built.
 *
 * <p>Numbers, dates and booleans have sorted numeric doc values that hold a <em>sortable long</em>:
 * the value itself, or Lucene's sortable bits of a float or double.
 */
public final class SchemaField {
  private final FieldMapping mapping;
  private final FieldHandler handler;
  private final NumberEncoding encoding;
  private final @Nullable String nestedPath;
  private final NamedAnalyzer indexAnalyzer;
  private final NamedAnalyzer searchAnalyzer;
  private final NamedAnalyzer searchQuoteAnalyzer;
  private final int positionIncrementGap;
  private final DateFormat dateFormat;
  private final boolean indexed;
  private final boolean docValues;
  private final @Nullable String key;
  private final @Nullable SchemaField keyedField;

  // Read by the parser for every value.
  final Map<String, SchemaField> properties = new LinkedHashMap<>();
  final List<SchemaField> multiFields = new ArrayList<>();
  final List<String> copyToPaths;
  final String dynamic;
  final boolean includedInParent;
  final boolean includedInRoot;
  final boolean enabled;
  final boolean coerce;
  final boolean ignoreMalformed;

  /** Whether an object in place of a value is skipped, which also applies to text and keywords. */
  final boolean ignoresObjects;

  final boolean normalized;
  final boolean listedInFieldNames;
  final int ignoreAbove;
  private final int analysisVersion;
  final IndexAnalyzers analyzers;

  private final double scalingFactor;

  final @Nullable JsonNode nullValue;
  final org.apache.lucene.document.FieldType postingsType =
      new org.apache.lucene.document.FieldType();

  SchemaField(
      FieldMapping mapping,
      @Nullable SchemaField parent,
      Settings settings,
      IndexAnalyzers analyzers) {
    this(mapping, parent, settings, analyzers, null);
  }

  /** With a {@code key}, the field is that key's view of the keyed field of {@code parent}. */
  SchemaField(
      FieldMapping mapping,
      @Nullable SchemaField parent,
      Settings settings,
      IndexAnalyzers analyzers,
      @Nullable String key) {
    this.key = key;
    this.mapping = mapping;
    handler = FieldHandler.getHandler(mapping);
    encoding = Objects.requireNonNullElse(handler.findEncoding(), NumberEncoding.LONG);
    nestedPath =
        parent == null
            ? null
            : parent.getType() == FieldType.NESTED ? parent.getPath() : parent.nestedPath;
    analysisVersion = analyzers.getSettings().analysisVersion();
    this.analyzers = analyzers;
    dateFormat = mapping.getDateFormat(analysisVersion);
    indexed = mapping.isIndexed();
    docValues = mapping.hasDocValues();
    copyToPaths = mapping.getList("copy_to");
    dynamic =
        Objects.requireNonNullElse(
            mapping.findString("dynamic"), parent == null ? "true" : parent.dynamic);
    includedInParent = mapping.getBoolean("include_in_parent", false);
    includedInRoot = mapping.getBoolean("include_in_root", false);
    enabled = mapping.getBoolean("enabled", true);
    coerce = mapping.getBoolean("coerce", IndexSettings.COERCE.getValue(settings));
    boolean text = getType() == FieldType.TEXT;
    ignoreMalformed =
        mapping.getBoolean(
            "ignore_malformed",
            IndexSettings.IGNORE_MALFORMED.getValue(settings) && handler.canIgnoreMalformed());
    ignoresObjects =
        mapping.getBoolean("ignore_malformed", IndexSettings.IGNORE_MALFORMED.getValue(settings));
    ignoreAbove = mapping.getInt("ignore_above", Integer.MAX_VALUE);
    JsonNode factor = mapping.findParameter("scaling_factor");
    scalingFactor = factor == null ? 0 : factor.asDouble();
    nullValue = mapping.findParameter("null_value");
    listedInFieldNames =
        text
            ? indexed && (docValues || !mapping.hasNorms())
            : !docValues
                && (indexed
                    || getType() == FieldType.KNN_VECTOR
                    || mapping.getBoolean("store", false));
    String normalizerName = mapping.findString("normalizer");
    normalized = normalizerName != null;
    try {
      if (text || parent == null) {
        String name = mapping.findString("analyzer");
        NamedAnalyzer index = analyzers.getAnalyzer(name == null ? "default" : name);
        boolean useIndexDefaults = name == null || analysisVersion >= 3;
        NamedAnalyzer search =
            selectAnalyzer(analyzers, "search_analyzer", useIndexDefaults, "default_search", index);
        NamedAnalyzer quote =
            selectAnalyzer(
                analyzers,
                "search_quote_analyzer",
                useIndexDefaults,
                "default_search_quoted",
                search);
        int shingleSize = mapping.getInt(ImplicitFields.SHINGLE_SIZE, 1);
        indexAnalyzer =
            ShingleAnalyzer.addShingles(analyzers.getIndexAnalyzer(index.name()), shingleSize);
        searchAnalyzer = ShingleAnalyzer.addShingles(search, shingleSize);
        searchQuoteAnalyzer = ShingleAnalyzer.addShingles(quote, shingleSize);
      } else {
        indexAnalyzer =
            normalizerName == null
                ? analyzers.getKeywordAnalyzer()
                : analyzers.getNormalizer(normalizerName);
        searchAnalyzer = indexAnalyzer;
        searchQuoteAnalyzer = indexAnalyzer;
      }
    } catch (WulanException cause) {
      throw MappingErrors.createParsingError(
          "Failed to parse mapping of field [" + getPath() + "]: " + cause.getFailure().reason(),
          cause);
    }
    positionIncrementGap =
        text ? mapping.getInt("position_increment_gap", indexAnalyzer.positionIncrementGap()) : 0;
    postingsType.setTokenized(text);
    postingsType.setOmitNorms(!mapping.hasNorms());
    postingsType.setIndexOptions(
        mapping.hasPositions()
            ? IndexOptions.DOCS_AND_FREQS_AND_POSITIONS
            : "freqs".equals(mapping.findString("index_options"))
                ? IndexOptions.DOCS_AND_FREQS
                : IndexOptions.DOCS);
    postingsType.freeze();
    for (FieldMapping shingleField : ImplicitFields.listShingleFields(mapping)) {
      multiFields.add(new SchemaField(shingleField, this, settings, analyzers));
    }
    keyedField =
        mapping.findVariant() == TypeVariant.FLAT_OBJECT
            ? new SchemaField(ImplicitFields.createKeyedField(mapping), this, settings, analyzers)
            : null;
  }

  private NamedAnalyzer selectAnalyzer(
      IndexAnalyzers analyzers,
      String parameter,
      boolean useIndexDefault,
      String defaultName,
      NamedAnalyzer fallback) {
    String name = mapping.findString(parameter);
    if (name != null) {
      return analyzers.getAnalyzer(name);
    }
    return useIndexDefault && analyzers.isConfigured(defaultName)
        ? analyzers.getAnalyzer(defaultName)
        : fallback;
  }

  void addChild(SchemaField child) {
    if (child.mapping.multiField()) {
      multiFields.add(child);
    } else {
      properties.put(child.mapping.getName(), child);
    }
  }

  /** Returns the full path, which is also the Lucene field name. */
  public String getPath() {
    return mapping.path();
  }

  public FieldType getType() {
    return mapping.type();
  }

  public FieldHandler getHandler() {
    return handler;
  }

  /** Returns the field with the keys and values of this {@code flat_object}, or null. */
  public @Nullable SchemaField findKeyedField() {
    return keyedField;
  }

  /**
   * Returns what precedes each value among the terms. It is empty except for a {@code
   * flat_object}'s key.
   */
  public String getTermPrefix() {
    return key == null ? "" : key + FlatObjectHandler.KEY_END;
  }

  /**
   * Returns {@code term} as the postings have it: after {@link #getTermPrefix}. A query repeats the
   * key in each of its terms, so the result counts in {@link TaskMemory}.
   */
  public BytesRef addKey(BytesRef term) {
    if (key == null) {
      return term;
    }
    BytesRef prefix = new BytesRef(getTermPrefix());
    TaskMemory.reserveBytes(prefix.length + term.length);
    byte[] keyedTerm = Arrays.copyOf(prefix.bytes, prefix.length + term.length);
    System.arraycopy(term.bytes, term.offset, keyedTerm, prefix.length, term.length);
    return new BytesRef(keyedTerm);
  }

  /** Returns the path of the field's values in a source. */
  String getSourcePath() {
    if (!mapping.multiField()) {
      return getPath();
    }
    return key == null ? mapping.getParentPath() : mapping.getParentPath() + "." + key;
  }

  public boolean isCoerced() {
    return coerce;
  }

  public boolean ignoresMalformed() {
    return ignoreMalformed;
  }

  public boolean isNormalized() {
    return normalized;
  }

  /** Returns the factor of a {@code scaled_float}, or 0. */
  public double getScalingFactor() {
    return scalingFactor;
  }

  public int getAnalysisVersion() {
    return analysisVersion;
  }

  public FieldMapping getMapping() {
    return mapping;
  }

  /** Returns the path of the innermost enclosing nested object, or null. */
  public @Nullable String getNestedPath() {
    return nestedPath;
  }

  public boolean isIndexed() {
    return indexed;
  }

  public boolean hasDocValues() {
    return docValues;
  }

  /** Returns whether values are split into tokens at index time. */
  boolean isAnalyzed() {
    return getType() == FieldType.TEXT && (indexed || docValues);
  }

  /** Returns the failure of code that has been given a field whose type has no {@code subject}. */
  public IllegalStateException createTypeMismatch(String subject) {
    return new IllegalStateException(
        "field ["
            + getPath()
            + "] of type ["
            + getMapping().getTypeName()
            + "] cannot have "
            + subject);
  }

  public DateFormat getDateFormat() {
    return dateFormat;
  }

  public NamedAnalyzer getIndexAnalyzer() {
    return indexAnalyzer;
  }

  /**
   * Returns whether the analysis of a committed {@code text} fails within the limits of {@code
   * origin}.
   */
  public boolean skipsStoredText(String text, StepBudget.Origin origin) {
    try {
      StepBudget.runInStoredScope(origin, () -> TokenChecker.checkTokens(this, text, _ -> {}));
      return false;
    } catch (WulanException _) {
      return true;
    }
  }

  public NamedAnalyzer getSearchAnalyzer() {
    return searchAnalyzer;
  }

  public NamedAnalyzer getSearchQuoteAnalyzer() {
    return searchQuoteAnalyzer;
  }

  public int getPositionIncrementGap() {
    return positionIncrementGap;
  }

  /** See {@link FieldHandler#toTerm}. */
  public BytesRef toTerm(String text) {
    return handler.toTerm(this, text);
  }

  /** See {@link FieldHandler#toSortableLong}. */
  public long toSortableLong(String text) {
    return handler.toSortableLong(this, text);
  }

  /** Returns the number that a sortable long stands for. Any other doc value stands for itself. */
  public double toDouble(long sortableLong) {
    return encoding.toDouble(sortableLong);
  }

  /** Returns the sortable long that is nearest to {@code value}. */
  public long toKey(double value) {
    return encoding.toKey(value);
  }

  /** Returns a query for the documents that have a value in this leaf field. */
  public Query createExistsQuery() {
    if (key != null) {
      BooleanQuery.Builder anyValue = new BooleanQuery.Builder();
      for (String prefix : List.of(getTermPrefix(), key + ".")) {
        anyValue.add(new PrefixQuery(new Term(getPath(), prefix)), BooleanClause.Occur.SHOULD);
      }
      return anyValue.build();
    } else if (listedInFieldNames) {
      return new ConstantScoreQuery(
          new TermQuery(new Term(IndexSchema.FIELD_NAMES_FIELD, getPath())));
    }
    return new FieldExistsQuery(getPath());
  }
}
