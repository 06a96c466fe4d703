package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.lucene.document.Document;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.ValueFormat;
import wulan.api.query.Query.Range;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.VectorFormat;

/**
 * Parses, indexes, queries, sorts and formats the values of one family of field types. Stateless.
 * By default, an operation is refused with a 400, so a subclass overrides what its types support.
 *
 * <p>A new type needs a {@link FieldType} with its mapping parameters, a subclass, and a case in
 * {@link #getHandler}.
 */
public abstract sealed class FieldHandler
    permits StringHandler,
        NumberHandler,
        BooleanHandler,
        DateHandler,
        IpHandler,
        BinaryHandler,
        GeoPointHandler,
        VectorHandler,
        PercolatorHandler,
        FieldHandler.WithoutValues {
  /** The handler of objects and aliases, and of vectors without a mapping. */
  static final class WithoutValues extends FieldHandler {
    WithoutValues() {
      super(null, null);
    }

    @Override
    public boolean canIgnoreMalformed() {
      return false;
    }
  }

  private final @Nullable NumberEncoding encoding;
  private final ValueFormat.@Nullable Kind keyKind;

  FieldHandler(@Nullable NumberEncoding encoding, ValueFormat.@Nullable Kind keyKind) {
    this.encoding = encoding;
    this.keyKind = keyKind;
  }

  public static FieldHandler getHandler(FieldMapping field) {
    return switch (field.findVariant()) {
      case null ->
          field.type() == FieldType.KNN_VECTOR
              ? new VectorHandler(VectorFormat.parseMapping(field))
              : getHandler(field.type());
      case SEARCH_AS_YOU_TYPE -> getHandler(field.type());
      case CONSTANT_KEYWORD -> new ConstantKeywordHandler();
      case FLAT_OBJECT -> new FlatObjectHandler();
      case PERCOLATOR -> new PercolatorHandler();
      case RANK_FEATURE -> new RankFeatureHandler();
    };
  }

  public static FieldHandler getHandler(FieldType type) {
    return switch (type.getFamily()) {
      case STRING -> new StringHandler();
      case INTEGRAL, FLOATING_POINT -> new NumberHandler(type);
      case BOOLEAN -> new BooleanHandler();
      case DATE -> new DateHandler();
      case IP -> new IpHandler();
      case BINARY -> new BinaryHandler();
      case GEO_POINT -> new GeoPointHandler();
      case VECTOR, CONTAINER, ALIAS -> new WithoutValues();
    };
  }

  /** Returns what the doc values stand for if they are sortable longs, and null otherwise. */
  public final @Nullable NumberEncoding findEncoding() {
    return encoding;
  }

  /** Returns the kind of an aggregation's keys, or null if the type has no doc values. */
  public final ValueFormat.@Nullable Kind findKeyKind() {
    return keyKind;
  }

  /** Returns whether {@link #parseValue} reads objects and arrays, and not only scalars. */
  public boolean isStructured() {
    return false;
  }

  /** Returns whether the index setting {@code ignore_malformed} applies to scalar values. */
  public boolean canIgnoreMalformed() {
    return true;
  }

  /**
   * Converts the non-null value at the current token of {@code parser}, counts it in {@code values}
   * and adds it to {@code document} unless that is null. An invalid value is a 400.
   *
   * @return whether the caller is to record that the field exists
   */
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    throw field.createTypeMismatch("a value");
  }

  /** Returns the term of {@code text}, which is normalized but not analyzed; else a 400. */
  public BytesRef toTerm(SchemaField field, String text) {
    return new BytesRef(text);
  }

  /** Returns the sortable long with which {@code text} would be indexed; else a 400. */
  public long toSortableLong(SchemaField field, String text) {
    throw createRefusal(field, "numbers");
  }

  public Query createTermQuery(SchemaField field, Object value, QueryCompiler compiler) {
    return createTermsQuery(field, List.of(value), compiler);
  }

  /** {@code values} is not empty. */
  public Query createTermsQuery(SchemaField field, List<?> values, QueryCompiler compiler) {
    throw createRefusal(field, "term queries");
  }

  public Query createRangeQuery(SchemaField field, Range range, QueryCompiler compiler) {
    throw createRefusal(field, "range queries");
  }

  /**
   * Returns how {@code docvalue_fields} shows a numeric doc value; an unsuitable format is a 400.
   */
  public LongFunction<Object> createFormatter(SchemaField field, @Nullable String format) {
    checkNoFormat(field, format);
    return value -> value;
  }

  /** Returns a term of the doc values as a response shows it. */
  public String formatTerm(BytesRef term) {
    return term.utf8ToString();
  }

  /**
   * Returns a value of the source as a hit lists it under "fields", or throws a 400 if it was not
   * indexed. {@code value} is a scalar unless the type {@link #isStructured}.
   */
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    return TextNode.valueOf(value.asText());
  }

  static void checkNoFormat(SchemaField field, @Nullable String format) {
    if (format != null) {
      throw createRefusal(field, "custom formats");
    }
  }

  private static WulanException createRefusal(SchemaField field, String subject) {
    return WulanException.createIllegalArgument(
        "Field [%s] of type [%s] does not support %s"
            .formatted(field.getPath(), field.getMapping().getTypeName(), subject));
  }
}
