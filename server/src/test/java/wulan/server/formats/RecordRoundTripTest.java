package wulan.server.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.runtime.LosslessUtf8;
import wulan.runtime.Unit;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.network.ByteChunk;
import wulan.state.encoding.StateEncoding;

/**
 * Every encoded type keeps random strings and numbers, including those that UTF-8 and doubles lack.
 */
class RecordRoundTripTest {
  private static final String CHARACTERS =
      "a?*\"\\\0\u00e9\u07ff\u0800\ud7ff\ud800\ud83d\udbff\udc00\ude00\udfff\ue000\ufffd\uffff";
  private static final List<String> NUMBER_LITERALS =
      List.of(
          "19.90",
          "12345678901234567.89",
          "9007199254740993.0",
          "1e400",
          "1E-400",
          "-0",
          "-0.0",
          "123456789012345678901234567890");
  private static final List<Double> DOUBLES =
      List.of(-0.0, Double.MIN_VALUE, Double.MAX_VALUE, Double.NaN, Double.NEGATIVE_INFINITY, 0.1);
  private static final List<Long> LONGS =
      List.of(Long.MIN_VALUE, Long.MAX_VALUE, (1L << 53) + 1, -1L);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  @SuppressWarnings("unchecked")
  void decodesEveryTypeToItsOriginal(int seed) throws IOException {
    MessageTypes.registerTypes(Unit.class);
    Random random = new Random(seed);
    int version = FormatVersions.getLatest();
    for (Class<?> type : EncodedTypes.TYPES_BY_NAME.values()) {
      if (type == ByteChunk.class) {
        continue; // The transport sends the bytes of a chunk without a codec.
      }
      Codec<Object> codec = RecordCodec.getCodec((Class<Object>) type);
      for (Object value :
          new RecordSamples(scalar -> createScalar(scalar, random)).createValues(type)) {
        assertThat(describeValue(codec.decodeValue(codec.encodeValue(value, version), version)))
            .as(type.getName())
            .isEqualTo(describeValue(value));
        BinaryReader reader = new BinaryReader(StateEncoding.encodeValue(codec, value, version));
        assertThat(describeValue(StateEncoding.readValue(codec, reader, "the sample")))
            .as("%s in the cluster state", type.getName())
            .isEqualTo(describeValue(value));
      }
    }
  }

  /** A node of format version 4 reads a string with the JDK's decoder. */
  @Test
  void earlierReleaseReadsUnpairedSurrogateAsReplacementCharacter() {
    assertThat(new String(LosslessUtf8.encodeString("a\ud83db\ude00"), UTF_8))
        .isEqualTo("a\ufffdb\ufffd");
  }

  private static String describeValue(Object value) {
    return RecordSamples.describeValue(value, _ -> true);
  }

  private static @Nullable Object createScalar(Class<?> type, Random random) {
    if (JsonNode.class.isAssignableFrom(type)) {
      String members =
          Stream.generate(
                  () ->
                      random.nextBoolean()
                          ? selectElement(NUMBER_LITERALS, random)
                          : quoteText(createText(random)))
              .limit(1 + random.nextInt(40))
              .collect(joining(","));
      byte[] json = ("{\"key\":[" + members + "]}").getBytes(UTF_8);
      return Json.parseRequest(json, 0, json.length);
    }
    return switch (type.getSimpleName()) {
      case "String" -> createText(random);
      case "Object" -> random.nextBoolean() ? createText(random) : selectElement(DOUBLES, random);
      case "double", "Double" -> selectElement(DOUBLES, random);
      case "float", "Float" -> selectElement(DOUBLES, random).floatValue();
      case "long", "Long" -> selectElement(LONGS, random);
      default -> null;
    };
  }

  private static String createText(Random random) {
    StringBuilder text = new StringBuilder();
    random
        .ints(1 + random.nextInt(8), 0, CHARACTERS.length())
        .forEach(index -> text.append(CHARACTERS.charAt(index)));
    return text.toString();
  }

  private static String quoteText(String text) {
    return text.chars().mapToObj("\\u%04x"::formatted).collect(joining("", "\"", "\""));
  }

  private static <T> T selectElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
