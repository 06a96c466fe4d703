package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.document.InetAddressPoint;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.MappingErrors;
import wulan.state.settings.Settings;

/**
 * A field or object of an {@link IndexSchema}, with the conversions between its values and their
 * indexed forms. Immutable once the schema is built.
 *
 * <p>Numbers, dates and booleans have sorted numeric doc values that hold a <em>sortable long</em>:
 * the value itself, or Lucene's sortable bits of a float or double. A boolean also has the term T
 * or F.
 */
public final class SchemaField {
  private final FieldMapping mapping;
  private final @Nullable String nestedPath;
  private final NamedAnalyzer indexAnalyzer;
  private final NamedAnalyzer searchAnalyzer;
  private final NamedAnalyzer searchQuoteAnalyzer;
  private final int positionIncrementGap;
  private final DateFormat dateFormat;
  private final boolean indexed;
  private final boolean docValues;

  // Read by the parser for every value.
  final Map<String, SchemaField> properties = new LinkedHashMap<>();
  final List<SchemaField> multiFields = new ArrayList<>();
  final List<String> copyToPaths;
  final String dynamic;
  final boolean enabled;
  final boolean coerce;
  final boolean ignoreMalformed;

  /** Whether an object in place of a value is skipped, which also applies to text and keywords. */
  final boolean ignoresObjects;

  final boolean normalized;
  final boolean listedInFieldNames;
  final int ignoreAbove;
  final int analysisVersion;
  final IndexAnalyzers analyzers;

  /** That of a {@code scaled_float}, or 0. */
  private final double scalingFactor;

  final @Nullable JsonNode nullValue;
  final org.apache.lucene.document.FieldType postingsType =
      new org.apache.lucene.document.FieldType();

  SchemaField(
      FieldMapping mapping,
      @Nullable SchemaField parent,
      Settings settings,
      IndexAnalyzers analyzers) {
    this.mapping = mapping;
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
    enabled = mapping.getBoolean("enabled", true);
    coerce = mapping.getBoolean("coerce", IndexSettings.COERCE.getValue(settings));
    boolean text = getType() == FieldType.TEXT;
    ignoreMalformed =
        mapping.getBoolean(
            "ignore_malformed",
            IndexSettings.IGNORE_MALFORMED.getValue(settings) && canIgnoreMalformed(getType()));
    ignoresObjects =
        mapping.getBoolean("ignore_malformed", IndexSettings.IGNORE_MALFORMED.getValue(settings));
    ignoreAbove = mapping.getInt("ignore_above", Integer.MAX_VALUE);
    JsonNode factor = mapping.findParameter("scaling_factor");
    scalingFactor = factor == null ? 0 : factor.asDouble();
    nullValue = mapping.findParameter("null_value");
    listedInFieldNames =
        text
            ? indexed && (docValues || !mapping.hasNorms())
            : !docValues && (indexed || mapping.getBoolean("store", false));
    String normalizerName = mapping.findString("normalizer");
    normalized = normalizerName != null;
    try {
      if (text || parent == null) {
        String name = mapping.findString("analyzer");
        indexAnalyzer = analyzers.getAnalyzer(name == null ? "default" : name);
        boolean useIndexDefaults = name == null || analysisVersion >= 3;
        searchAnalyzer =
            selectAnalyzer(
                analyzers, "search_analyzer", useIndexDefaults, "default_search", indexAnalyzer);
        searchQuoteAnalyzer =
            selectAnalyzer(
                analyzers,
                "search_quote_analyzer",
                useIndexDefaults,
                "default_search_quoted",
                searchAnalyzer);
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
  }

  private static boolean canIgnoreMalformed(FieldType type) {
    return switch (type.getFamily()) {
      case INTEGRAL, FLOATING_POINT, BOOLEAN, DATE, IP, BINARY, GEO_POINT -> true;
      case STRING, CONTAINER, ALIAS -> false;
    };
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
            + getType().getTypeName()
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

  /**
   * Returns the term of a text (unanalyzed), keyword (normalized), boolean or ip value; else a 400.
   */
  public BytesRef toTerm(String text) {
    return switch (getType().getFamily()) {
      case BOOLEAN -> new BytesRef(toSortableLong(text) == 1 ? "T" : "F");
      case IP -> encodeAddress(text);
      case STRING, INTEGRAL, FLOATING_POINT, DATE, BINARY, GEO_POINT, CONTAINER, ALIAS ->
          normalized ? indexAnalyzer.normalizeText(text) : new BytesRef(text);
    };
  }

  /**
   * Returns the sortable long of a number, date or boolean, as it would be indexed: the fraction of
   * an integer is dropped. A malformed or out-of-range value is a 400.
   */
  public long toSortableLong(String text) {
    return switch (getType().getFamily()) {
      case DATE -> dateFormat.parseMillis(text);
      case BOOLEAN -> parseBoolean(text);
      case INTEGRAL, FLOATING_POINT ->
          applyScaling(Numbers.parseSortableLong(getType(), text, true));
      case STRING, IP, BINARY, GEO_POINT, CONTAINER, ALIAS ->
          throw WulanException.createIllegalArgument(
              "field [" + getPath() + "] of type [" + getType().getTypeName() + "] has no numbers");
    };
  }

  /** As {@link #toSortableLong} for a floating-point field, but an overflow gives an infinity. */
  public long toSortableBound(String text) {
    double rounded = Numbers.parseFloatingPoint(getType(), text);
    return Double.isInfinite(rounded)
        ? Numbers.toSortableBits(getType(), rounded)
        : toSortableLong(text);
  }

  long applyScaling(long sortableLong) {
    return scalingFactor == 0
        ? sortableLong
        : NumericUtils.doubleToSortableLong(
            (double) Math.round(toDouble(sortableLong) * scalingFactor) / scalingFactor);
  }

  /** Returns the number that a sortable long stands for. */
  public double toDouble(long sortableLong) {
    return switch (getType()) {
      case DOUBLE -> NumericUtils.sortableLongToDouble(sortableLong);
      case FLOAT, HALF_FLOAT -> NumericUtils.sortableIntToFloat((int) sortableLong);
      case LONG, INTEGER, SHORT, BYTE, BOOLEAN, DATE -> (double) sortableLong;
      // An aggregation that only counts values also converts term IDs and encoded points.
      case TEXT, KEYWORD, IP, GEO_POINT -> (double) sortableLong;
      case BINARY, OBJECT, NESTED, ALIAS -> throw createTypeMismatch("doc values");
    };
  }

  /** Returns a sortable long as a response shows it: a Long, Double, Boolean or formatted date. */
  public Object formatValue(long sortableLong) {
    return switch (getType().getFamily()) {
      case DATE -> dateFormat.formatMillis(sortableLong);
      case BOOLEAN -> sortableLong != 0;
      case FLOATING_POINT -> toDouble(sortableLong);
      case INTEGRAL, GEO_POINT -> sortableLong;
      case STRING, IP, BINARY, CONTAINER, ALIAS -> throw createTypeMismatch("numbers");
    };
  }

  /** Returns a keyword's or ip's doc value as a response shows it. */
  public String formatValue(BytesRef term) {
    return getType() == FieldType.IP
        ? formatAddress(InetAddressPoint.decode(BytesRef.deepCopyOf(term).bytes))
        : term.utf8ToString();
  }

  public static BytesRef encodeAddress(String text) {
    return new BytesRef(InetAddressPoint.encode(parseAddress(text)));
  }

  /** Returns the sortable long of {@code true} or {@code false}. */
  public static long parseBoolean(String text) {
    return switch (text) {
      case "true" -> 1;
      case "false" -> 0;
      default ->
          throw WulanException.createIllegalArgument(
              "Failed to parse value [" + text + "] as only [true] or [false] are allowed.");
    };
  }

  private static InetAddress parseAddress(String text) {
    try {
      InetAddress address = InetAddress.ofLiteral(text);
      // The JDK also accepts the abbreviated IPv4 forms, such as 1.2.3 and 127.
      if (text.contains(":")
          ? !text.startsWith("[") && !text.contains("%")
          : address.getHostAddress().equals(text)) {
        return address;
      }
    } catch (IllegalArgumentException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument("'" + text + "' is not an IP string literal.");
  }

  /** Returns the form of RFC 5952, in which the first longest run of zero groups is {@code ::}. */
  private static String formatAddress(InetAddress address) {
    String delimited = ":" + address.getHostAddress() + ":";
    for (int groupCount = 8; groupCount >= 2; groupCount--) {
      int start = delimited.indexOf(":0".repeat(groupCount) + ":");
      if (start >= 0) {
        int end = start + 2 * groupCount;
        return delimited.substring(Math.min(1, start), start)
            + "::"
            + delimited.substring(end + 1, Math.max(end + 1, delimited.length() - 1));
      }
    }
    return address.getHostAddress();
  }

  /** Returns a query for the documents that have a value in this leaf field. */
  public Query createExistsQuery() {
    if (listedInFieldNames) {
      return new ConstantScoreQuery(
          new TermQuery(new Term(IndexSchema.FIELD_NAMES_FIELD, getPath())));
    }
    return new FieldExistsQuery(getPath());
  }
}
