package wulan.runtime;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  private static JsonNode parseRequest(byte[] bytes) {
    return Json.parseRequest(bytes, 0, bytes.length);
  }

  /** Returns keys of which many have one hash in Jackson's symbol table, under every seed. */
  private static List<String> listCollidingKeys(int sideCount) {
    List<String> keys = new ArrayList<>();
    for (int number = 0; number < sideCount * sideCount * sideCount; number++) {
      keys.add(
          "price_by_size_%dx%dx%d"
              .formatted(
                  100 + 10 * (number % sideCount),
                  100 + 10 * (number / sideCount % sideCount),
                  100 + 10 * (number / sideCount / sideCount)));
    }
    return keys;
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 50})
  void parsesCollidingKeysInOneObject(int sideCount) {
    ObjectNode object = Json.createObject();
    listCollidingKeys(sideCount).forEach(key -> object.put(key, key));

    assertThat(Json.parseJson(Json.toBytes(object)).equals(object)).isTrue();
    assertThat(parseRequest(Json.toBytes(object)).equals(object)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void boundsTheLinearSearchOfCollidingKeys(int keysPerObject) throws IOException {
    BoundedJsonFactory factory = new BoundedJsonFactory(() -> 10, true);
    int maxCollisionCount = 0;
    for (int start = 0; start < 20_000; start += keysPerObject) {
      ObjectNode object = Json.createObject();
      for (int number = start; number < start + keysPerObject; number++) {
        // The hash is a sum over the groups of 4 bytes after the third, so their order is ignored.
        StringBuilder key = new StringBuilder("price_by_siz");
        List<String> groups = new ArrayList<>(List.of("a", "b", "c", "d", "e", "f", "g", "h"));
        for (int remainder = number; !groups.isEmpty(); remainder /= groups.size() + 1) {
          key.append(groups.remove(remainder % groups.size()).repeat(4));
        }
        object.put(key.toString(), 1);
      }
      try (JsonParser parser = factory.createParser(Json.toBytes(object))) {
        while (parser.nextToken() != null) {
          maxCollisionCount = Math.max(maxCollisionCount, SymbolTables.countCollisions(parser));
        }
      }
    }

    assertThat(maxCollisionCount).isBetween(1, BoundedJsonFactory.MAX_COLLISION_COUNT);
  }

  @Test
  void parsesCollidingKeysOfSeparateObjects() {
    for (String key : listCollidingKeys(12)) {
      ObjectNode object = Json.createObject().put(key, 1);
      assertThat(Json.parseJson(Json.toBytes(object))).isEqualTo(object);
      assertThat(parseRequest(Json.toBytes(object))).isEqualTo(object);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16BE"})
  void dropsTheNamesOfEarlierParses(String encoding) {
    Charset charset = Charset.forName(encoding);
    byte[] first = "{\"title\":1}".getBytes(charset);
    String name = parseRequest(first).fieldNames().next();
    int nameLength = 4_000;

    for (int number = 0; number <= BoundedJsonFactory.MAX_SYMBOL_BYTES / nameLength; number++) {
      parseRequest(("{\"" + number + "k".repeat(nameLength) + "\":1}").getBytes(charset));
    }

    assertThat(parseRequest(first).fieldNames().next()).isEqualTo(name).isNotSameAs(name);
  }

  @Test
  void readsWhatItWritesWithoutTheLimitsOfARequest() {
    ObjectNode deep = Json.createObject();
    for (int depth = 0; depth < 300; depth++) {
      deep = Json.createObject().set("inner", deep);
    }
    for (ObjectNode object :
        List.of(
            deep,
            Json.createObject().put("k".repeat(60_000), 1),
            Json.createObject().put("number", BigInteger.TEN.pow(1100)),
            Json.createObject().put("text", "x".repeat(21_000_000)))) {
      byte[] bytes = Json.toBytes(object);

      assertThat(Json.parseJson(bytes).equals(object)).isTrue();
      assertThatThrownBy(() -> parseRequest(bytes)).hasMessageContaining("exceeds the maximum");
    }
  }

  /** A node of release 0.4.0 could not decode a longer name in the state of a mixed cluster. */
  @Test
  void limitsTheUtf8BytesOfANameInEveryEncoding() {
    byte[] request = ("{\"" + "\u8eca".repeat(17_000) + "\":1}").getBytes(UTF_16BE);

    assertThatThrownBy(() -> parseRequest(request)).hasMessageContaining("exceeds the maximum");
  }

  @Test
  void namesTheSettingThatLimitsTheDepth() {
    assertThatThrownBy(() -> parseRequest("[".repeat(101).getBytes(UTF_8)))
        .hasMessageContaining("(100, from [http.max_json_depth])");
  }
}
