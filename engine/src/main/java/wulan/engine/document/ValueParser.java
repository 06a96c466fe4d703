package wulan.engine.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.engine.field.FieldHandler;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/**
 * Passes the values of one source to their {@link FieldHandler}s, and counts their cost. Single
 * use.
 */
public final class ValueParser {
  /** One value of a field, as the source spells it. */
  record FieldValue(SchemaField field, String text) {}

  /** Receives the values while they are checked; null while they are indexed. */
  private final @Nullable IndexingCost cost;

  private final boolean format1;
  private final Map<FieldValue, String> misreadableValues = new LinkedHashMap<>();
  private final Set<String> unindexedPaths = new TreeSet<>();

  /** An upper bound on the positions of any one field so far. */
  private long positionCount;

  private boolean hasStructuredValue;
  private @Nullable IndexSchema schema;

  private @Nullable Set<SchemaField> singleValuedFields;

  /** The number of Lucene documents that get the current value. */
  private int copyCount = 1;

  /** Null unless the document is too large to be indexed whole. */
  private @Nullable FieldBudgets budgets;

  /** Whether the current source field has a {@code copy_to} that can be newer than its value. */
  private boolean copiedByLaterMapping;

  /**
   * With {@code format1}, numbers and dates are read by the rules of format 1, so that a copy that
   * replays an operation of that format equals a copy that has already indexed it.
   */
  ValueParser(@Nullable IndexingCost cost, boolean format1) {
    this.cost = cost;
    this.format1 = format1;
  }

  /**
   * Returns the values that only the rules of format 1 accept, each with the reason for refusing it
   * in a new document. They have been converted by those rules.
   */
  Map<FieldValue, String> getMisreadableValues() {
    return misreadableValues;
  }

  boolean hasStructuredValue() {
    return hasStructuredValue;
  }

  /** Returns the fields with a skipped text that an earlier release can have indexed. */
  Set<String> getUnindexedPaths() {
    return unindexedPaths;
  }

  public boolean usesFormat1Rules() {
    return format1;
  }

  void startSourceField(SchemaField field) {
    copiedByLaterMapping = !field.copyToPaths.isEmpty() && field.getMapping().isRevisedLater();
    if (cost != null) {
      cost.startSourceField(field);
    }
  }

  void countNestedObject(SchemaField field) {
    if (cost != null) {
      cost.addNestedObject(field);
    }
  }

  public void countValue(SchemaField field, int characterCount) {
    for (int i = 0; cost != null && i < copyCount; i++) {
      cost.addValue(field, characterCount);
    }
  }

  /** As {@link #countValue}, but a second value of {@code field} in the source is a 400. */
  public void countSingleValue(SchemaField field, int characterCount) {
    if (singleValuedFields == null) {
      singleValuedFields = new HashSet<>();
    }
    if (!singleValuedFields.add(field)) {
      throw WulanException.createIllegalArgument("the field can have only one value in a document");
    }
    countValue(field, characterCount);
  }

  void setSchema(IndexSchema newSchema) {
    schema = newSchema;
  }

  /** Returns the schema of the source that is parsed. */
  public IndexSchema getSchema() {
    return Objects.requireNonNull(schema);
  }

  void setBudgets(@Nullable FieldBudgets newBudgets) {
    budgets = newBudgets;
  }

  /** Returns whether one part of a structured value is indexed; see {@link FieldBudgets}. */
  public boolean tryReserveValue(SchemaField field, int characterCount) {
    return budgets == null || budgets.tryReserve(field, characterCount);
  }

  void setCopyCount(int count) {
    copyCount = count;
  }

  /**
   * Converts the value at the parser's current token, and adds it to {@code document} unless that
   * is null, which only validates. Consumes tokens only for a structured type. An invalid value is
   * a 400.
   */
  void parseValue(JsonParser parser, SchemaField field, @Nullable Document document)
      throws IOException {
    JsonToken token = parser.currentToken();
    FieldHandler handler = field.getHandler();
    if (token == JsonToken.VALUE_NULL) {
      parseNullValue(field, document);
      return;
    } else if (!token.isScalarValue() && !handler.isStructured()) {
      throw WulanException.createIllegalArgument("expected a value, but found an object");
    }
    hasStructuredValue |= handler.isStructured();
    if (handler.parseValue(parser, field, this, document)) {
      addFieldName(field, document);
    }
  }

  public void parseNullValue(SchemaField field, @Nullable Document document) throws IOException {
    if (field.nullValue != null) {
      try (JsonParser substitute = Json.MAPPER.createParser(Json.toBytes(field.nullValue))) {
        substitute.nextToken();
        if (field.getType() != FieldType.KEYWORD && substitute.getTextLength() == 0) {
          throw WulanException.createIllegalArgument("[null_value] must not be empty");
        }
        // The mapping was accepted with this value, so no document is refused for it.
        new ValueParser(cost, format1).parseValue(substitute, field, document);
      }
    }
  }

  public boolean addText(String text, SchemaField field, @Nullable Document document)
      throws IOException {
    countValue(field, field.isAnalyzed() ? text.length() : 0);
    if (document != null) {
      if (field.isAnalyzed()) {
        checkStoredText(text, field);
      }
      LuceneFields.addText(document, field, text);
    } else if (cost != null && field.isAnalyzed()) {
      for (int i = 0; i < copyCount; i++) {
        checkTokens(text, field, cost);
      }
    }
    return true;
  }

  /**
   * Throws a 400 if the analysis of a committed {@code text} fails, so that the other values of its
   * document are indexed. That is possible if the text predates the mapping that leads it to {@code
   * field}, or the validation of a {@code keywords_pattern}.
   */
  private void checkStoredText(String text, SchemaField field) throws IOException {
    NamedAnalyzer analyzer = field.getIndexAnalyzer();
    if (mayPredateMapping(field)) {
      if (!analyzer.knownIndexable().test(text)) {
        TokenChecker.checkTokens(field, text, _ -> {});
      }
    } else if (field.analyzers.hasUnvalidatedPattern() && !analyzer.knownIndexable().test(text)) {
      try {
        analyzer.terms().emitTerms(text, (_, _) -> {});
      } catch (WulanException failure) {
        unindexedPaths.add(field.getPath());
        throw failure;
      }
    }
  }

  /**
   * Returns whether the current value can be older than the mapping that leads it to {@code field}.
   */
  private boolean mayPredateMapping(SchemaField field) {
    return !format1 && (copiedByLaterMapping || field.getMapping().isRevisedLater());
  }

  private void checkTokens(String text, SchemaField field, IndexingCost tokenCost) {
    positionCount += field.getPositionIncrementGap();
    if (tokenCost.tryAddText(field, text)) {
      positionCount += text.length();
    } else {
      positionCount +=
          tokenCost.countCharFilterGrowth(
              () -> TokenChecker.checkTokens(field, text, term -> tokenCost.addToken(field, term)));
    }
    if (positionCount > IndexWriter.MAX_POSITION) {
      throw WulanException.createIllegalArgument(
          "the text of a document can have at most "
              + IndexWriter.MAX_POSITION
              + " positions, including [position_increment_gap]");
    }
  }

  /** Returns false if {@code ignore_above} skips the value. */
  public boolean addKeyword(String text, SchemaField field, @Nullable Document document) {
    if (text.length() > field.ignoreAbove) {
      return false;
    }
    if (!field.isIndexed() && !field.hasDocValues()) {
      countValue(field, 0);
    } else if (document == null
        && !field.normalized
        && text.length() <= IndexWriter.MAX_TERM_LENGTH / UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR) {
      countValue(field, text.length());
    } else {
      BytesRef term = field.normalized ? normalizeText(text, field) : field.toTerm(text);
      TokenChecker.checkTermLength(field, term);
      countValue(field, term.length);
      if (document != null) {
        LuceneFields.addKeyword(document, field, term);
      }
    }
    return true;
  }

  private BytesRef normalizeText(String text, SchemaField field) {
    try {
      return cost == null
          ? field.toTerm(text)
          : cost.countCharFilterGrowth(() -> field.toTerm(text));
    } catch (WulanException failure) {
      if (field.analyzers.mayPredateLimits() && !mayPredateMapping(field)) {
        unindexedPaths.add(field.getPath());
      }
      throw failure;
    }
  }

  /** Adds a value to the doc values, in which an indexed number is searched too. */
  public boolean addNumber(long sortableLong, SchemaField field, @Nullable Document document) {
    countValue(field, 0);
    if (document != null && (field.isIndexed() || field.hasDocValues())) {
      document.add(new SortedNumericDocValuesField(field.getPath(), sortableLong));
    }
    return true;
  }

  /** Records a value that only the rules of format 1 accept; see {@link #getMisreadableValues}. */
  public void recordMisreadable(SchemaField field, String text, WulanException refusal) {
    if (field.ignoreMalformed) {
      throw refusal;
    }

    if (cost != null) {
      misreadableValues.putIfAbsent(new FieldValue(field, text), refusal.getFailure().reason());
    }
  }

  /** Records that the field exists, if no other structure shows that. */
  public static void addFieldName(SchemaField field, @Nullable Document document) {
    if (document != null && field.listedInFieldNames) {
      LuceneFields.addMarker(document, IndexSchema.FIELD_NAMES_FIELD, field.getPath());
    }
  }
}
