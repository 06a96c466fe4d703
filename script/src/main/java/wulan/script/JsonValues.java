package wulan.script;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.runtime.ExactJson;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.script.library.Conversions;
import wulan.script.library.DateMethods;
import wulan.script.library.DocumentFields;
import wulan.script.library.Execution;
import wulan.script.library.Point;
import wulan.script.library.Values;

/**
 * Converts between JSON and the values of scripts. An instance writes each number that it has read
 * with its original digits, so a script rounds no number that it does not compute.
 */
public final class JsonValues {
  /**
   * What a parsed object is used for. Only the objects of a source keep the order of their keys.
   */
  private enum Role {
    SOURCE,
    MUTABLE_PARAMS,
    CONSTANT_PARAMS
  }

  /** The estimated heap of one parsed value, with its entry in its container. */
  private static final int BYTES_PER_VALUE = 96;

  private static final int VALUES_PER_RESERVATION = 8192;

  private static final Class<?> READ_ONLY_LIST_CLASS =
      Collections.unmodifiableList(new ArrayList<>()).getClass();

  private static final DateTimeFormatter DATE_FORMAT =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd'T'HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 3, 9, true)
          .appendOffsetId()
          .toFormatter(Locale.ROOT);

  private final IdentityHashMap<Object, String> numberLiterals = new IdentityHashMap<>(4);
  private int valueCount;

  /** The bytes that {@link #writeJson} can write without counting them as the run's memory. */
  private long sourceBytes;

  /** Returns read-only params, as maps with the iteration order that they have in OpenSearch. */
  static Map<String, @Nullable Object> convertParams(@Nullable JsonNode json, boolean hasDocument) {
    try (JsonParser parser = (json == null ? Json.createObject() : json).traverse()) {
      parser.nextToken();
      Map<String, @Nullable Object> params =
          new JsonValues().readObject(parser, Role.CONSTANT_PARAMS);
      return hasDocument ? new ReadOnlyMap(params, DocumentFields.PARAM_NAMES) : params;
    } catch (IOException exception) {
      throw Json.toParseFailure(exception);
    }
  }

  /** Returns mutable params, whose numbers this instance writes with their original digits. */
  public Map<String, @Nullable Object> copyParams(@Nullable JsonNode json) {
    return json == null
        ? new HashMap<>()
        : parseObject(ExactJson.encodeTree(json), Role.MUTABLE_PARAMS);
  }

  /** Returns whether {@code list} is an array of read-only params, which never changes. */
  public static boolean isReadOnlyList(List<?> list) {
    return list.getClass() == READ_ONLY_LIST_CLASS;
  }

  /** Parses a JSON object, whose heap counts in the current task. Anything else is a 400. */
  public Map<String, @Nullable Object> parseSource(byte[] json) {
    sourceBytes += 2L * json.length;
    return parseObject(json, Role.SOURCE);
  }

  private Map<String, @Nullable Object> parseObject(byte[] json, Role role) {
    TaskMemory.reserveBytes(json.length);
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw WulanException.createIllegalArgument("a source must be a JSON object");
      }
      return readObject(parser, role);
    } catch (IOException exception) {
      throw Json.toParseFailure(exception);
    }
  }

  private Map<String, @Nullable Object> readObject(JsonParser parser, Role role)
      throws IOException {
    Map<String, @Nullable Object> entries =
        role == Role.SOURCE ? new LinkedHashMap<>() : new HashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      entries.put(name, readValue(parser, role));
    }
    return role == Role.CONSTANT_PARAMS ? new ReadOnlyMap(entries, Set.of()) : entries;
  }

  private @Nullable Object readValue(JsonParser parser, Role role) throws IOException {
    if (++valueCount % VALUES_PER_RESERVATION == 0) {
      TaskMemory.reserveBytes((long) VALUES_PER_RESERVATION * BYTES_PER_VALUE);
    }
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser, role);
      case START_ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser, role));
        }
        yield role == Role.CONSTANT_PARAMS ? Collections.unmodifiableList(elements) : elements;
      }
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT -> readInteger(parser);
      case VALUE_NUMBER_FLOAT -> {
        Object number = parser.getDoubleValue();
        if (role != Role.CONSTANT_PARAMS) {
          numberLiterals.put(number, parser.getText());
        }
        yield number;
      }
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      default -> null;
    };
  }

  // Literals are found by identity, so -0 needs another instance than the cached 0.
  @SuppressWarnings({"deprecation", "removal", "BoxedPrimitiveConstructor"})
  private Number readInteger(JsonParser parser) throws IOException {
    Number number = parser.getNumberValue();
    if (number.equals(0) && parser.getTextLength() > 1) {
      number = new Integer(0);
      numberLiterals.put(number, parser.getText());
    }
    return number;
  }

  /** Returns {@code value} as JSON, within the limits of the current run of {@code execution}. */
  public byte[] writeJson(Execution execution, @Nullable Object value) {
    ByteArrayOutputStream output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            execution.allocateBytes(Math.max(0, length - sourceBytes));
            sourceBytes = Math.max(0, sourceBytes - length);
            super.write(bytes, offset, length);
          }
        };
    try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
      generator.enable(JsonGenerator.Feature.COMBINE_UNICODE_SURROGATES_IN_UTF8);
      writeValue(execution, generator, value);
    } catch (IOException exception) {
      throw Json.toParseFailure(exception);
    }
    return output.toByteArray();
  }

  private void writeValue(Execution execution, JsonGenerator generator, @Nullable Object value)
      throws IOException {
    switch (value) {
      case null -> generator.writeNull();
      case String text -> generator.writeString(text);
      case Boolean bool -> generator.writeBoolean(bool);
      case Number _ when numberLiterals.containsKey(value) ->
          generator.writeNumber(numberLiterals.get(value));
      case Double number -> generator.writeNumber(number);
      case Float number -> generator.writeNumber(number);
      case Number number -> generator.writeNumber(number.toString());
      case Map<?, ?> map -> {
        execution.enterLevel(1);
        generator.writeStartObject();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          generator.writeFieldName(Conversions.requireType(entry.getKey(), String.class));
          writeValue(execution, generator, entry.getValue());
        }
        generator.writeEndObject();
        execution.leaveLevel();
      }
      case Collection<?> elements -> {
        execution.enterLevel(1);
        generator.writeStartArray();
        for (Object element : elements) {
          writeValue(execution, generator, element);
        }
        generator.writeEndArray();
        execution.leaveLevel();
      }
      case Point point -> {
        generator.writeStartObject();
        generator.writeNumberField("lat", point.lat());
        generator.writeNumberField("lon", point.lon());
        generator.writeEndObject();
      }
      case ZonedDateTime date -> generator.writeString(DATE_FORMAT.format(date));
      case Instant instant -> writeValue(execution, generator, instant.atZone(ZoneOffset.UTC));
      case DateMethods.LegacyDate(long millis) ->
          writeValue(execution, generator, Instant.ofEpochMilli(millis));
      case LocalDate _, Character _, Enum<?> _, StringBuilder _ ->
          generator.writeString(Values.formatValue(execution, value));
      default -> throw Conversions.createUnsupported("the conversion to JSON", value);
    }
  }
}
