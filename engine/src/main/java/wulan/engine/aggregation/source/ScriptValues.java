package wulan.engine.aggregation.source;

import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.ValueFormat.Kind;
import wulan.api.aggregation.ValueSource;
import wulan.api.script.Script;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.source.ValueReader.Usage;
import wulan.engine.document.SchemaField;
import wulan.engine.field.IpHandler;
import wulan.engine.query.DocumentScript;
import wulan.runtime.WulanException;
import wulan.script.compiler.ScriptContext;
import wulan.script.library.Conversions;
import wulan.script.library.DateMethods;
import wulan.script.library.Execution;
import wulan.script.library.Values;

/** Computes an aggregation's values with a script, in the form that {@link ValueReader} returns. */
final class ScriptValues {
  private static final int MAX_CACHED_TERM_COUNT = 4096;
  private static final int MAX_CACHED_TERM_LENGTH = 128;

  private final DocumentScript.Evaluator evaluator;
  private final boolean readsScore;

  /** The field whose values are the script's {@code _value}; empty if it runs on documents. */
  private final String fieldName;

  private final boolean isUnmapped;
  private final Kind kind;
  private final ColumnReader output;
  private final ToLongFunction<BytesRef> termConverter;
  private final Map<String, Long> valuesByTerm = new HashMap<>();
  private final BiFunction<Execution, @Nullable Object, Boolean> resultConsumer = this::addResult;
  private int entry;
  private int length;
  private boolean isSingleValued = true;

  ScriptValues(
      AggregationContext context,
      ValueSource source,
      Script script,
      Kind kind,
      ColumnReader output,
      ToLongFunction<BytesRef> termConverter) {
    DocumentScript compiled =
        new DocumentScript(script, ScriptContext.AGGREGATION, context.compiler);
    evaluator = compiled.createEvaluator();
    readsScore = compiled.readsScore();
    context.needsScores |= readsScore;
    fieldName = source.field();
    isUnmapped = !fieldName.isEmpty() && context.compiler.getSchema().findField(fieldName) == null;
    this.kind = kind;
    this.output = output;
    this.termConverter = termConverter;
  }

  /**
   * Returns the type of the results. {@code field} is the mapped field of {@code source}, if any.
   */
  static Kind resolveKind(@Nullable SchemaField field, ValueSource source, Usage usage) {
    if (usage == Usage.POINTS || source.geoFunction() != null) {
      throw WulanException.createIllegalArgument("a geo aggregation does not support [script]");
    }
    Kind declared = source.unmappedKind();
    if (usage == Usage.DATES) {
      return Kind.DATE;
    } else if (field != null) {
      Kind fieldKind = field.getHandler().findKeyKind();
      return fieldKind == Kind.DATE
          ? Kind.DATE
          : field.getType().hasSortableLongs() ? Kind.DOUBLE : Kind.STRING;
    } else if (usage == Usage.NUMBERS) {
      return declared == Kind.DATE ? Kind.DATE : Kind.DOUBLE;
    }
    return declared == null ? Kind.STRING : declared;
  }

  /** Returns whether no entry of the last batch had several values. */
  boolean isSingleValued() {
    return isSingleValued;
  }

  /** Fills the arrays of the output, and returns their length. */
  int readValues(Segment segment, DocumentBatch batch) {
    evaluator.bindSegment(segment.leaf().reader());
    evaluator.beginBatch(batch.docs, batch.size);
    output.ensureCapacity(batch.size);
    length = 0;
    isSingleValued = true;
    for (entry = 0; entry < batch.size && !isUnmapped; entry++) {
      int start = length;
      int doc = batch.docs[entry];
      float score = readsScore ? batch.scores[entry] : 0;
      if (fieldName.isEmpty()) {
        evaluator.computeValue(doc, score, resultConsumer);
      } else {
        for (Object value : evaluator.readField(doc, fieldName)) {
          evaluator.getRunner().getVariables().value =
              value instanceof String
                  ? value
                  : kind == Kind.DATE
                      ? (Object) toNumber(value)
                      : (Object) toNumber(value).doubleValue();
          evaluator.computeValue(doc, score, resultConsumer);
        }
      }
      isSingleValued &= length - start <= 1;
    }
    if (!isSingleValued) {
      output.sortValues(length);
    }
    return length;
  }

  private boolean addResult(Execution execution, @Nullable Object result) {
    if (result instanceof Number
        || result instanceof String
        || !(result instanceof Collection<?> elements)) {
      addValue(execution, result);
    } else {
      elements.forEach(element -> addValue(execution, element));
    }
    return true;
  }

  private void addValue(Execution execution, @Nullable Object value) {
    if (value == null) {
      return;
    }
    // A list can have one long string many times, and each element is encoded and hashed.
    execution.countSteps(value instanceof String text ? text.length() / Long.BYTES : 0);
    output.ensureCapacity(length + 1L);
    output.values[length] =
        switch (kind) {
          case DOUBLE -> NumericUtils.doubleToSortableLong(toNumber(value).doubleValue());
          case LONG, DATE, BOOLEAN -> toNumber(value).longValue();
          case IP ->
              termConverter.applyAsLong(
                  IpHandler.encodeAddress(Values.formatValue(execution, value)));
          case STRING, UNMAPPED -> convertTerm(Values.formatValue(execution, value));
        };
    output.entries[length++] = entry;
  }

  private static Number toNumber(Object value) {
    return switch (value) {
      case Number number -> number;
      case Boolean bool -> bool ? 1 : 0;
      case ZonedDateTime date -> DateMethods.getMillis(date);
      case Instant instant -> instant.toEpochMilli();
      default -> Conversions.castToNumber(value);
    };
  }

  private long convertTerm(String text) {
    Long cached = valuesByTerm.get(text);
    if (cached != null) {
      return cached;
    }
    BytesRef term = new BytesRef(text);
    if (term.length > IndexWriter.MAX_TERM_LENGTH) {
      throw new IllegalArgumentException(
          "a term can have at most %d bytes, but had %d"
              .formatted(IndexWriter.MAX_TERM_LENGTH, term.length));
    }
    long value = termConverter.applyAsLong(term);
    if (valuesByTerm.size() < MAX_CACHED_TERM_COUNT && term.length <= MAX_CACHED_TERM_LENGTH) {
      valuesByTerm.put(text, value);
    }
    return value;
  }
}
