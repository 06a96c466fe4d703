package wulan.server.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import wulan.runtime.Json;

/** The base of the seeded generators of documents and searches. */
abstract class RandomJson {
  final Random random;

  RandomJson(long seed) {
    random = new Random(seed);
  }

  ObjectNode createLeaf(String type, String field, Object... keysAndValues) {
    return createObject(type, createObject(field, createCompound(type, keysAndValues).get(type)));
  }

  ObjectNode createCompound(String type, Object... keysAndValues) {
    return createObject(
        type,
        createObject(keysAndValues).setAll(createObject("boost", pickOrNull(pickOrNull(2.5)))));
  }

  /** Omits the keys whose value is null. */
  static ObjectNode createObject(Object... keysAndValues) {
    ObjectNode object = Json.createObject();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      if (keysAndValues[i + 1] != null) {
        object.set((String) keysAndValues[i], Json.MAPPER.valueToTree(keysAndValues[i + 1]));
      }
    }
    return object;
  }

  <T> List<T> generateList(int maxCount, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(1L + random.nextInt(maxCount)).toList();
  }

  <T> T pickOrNull(T value) {
    return random.nextInt(3) == 0 ? value : null;
  }

  @SafeVarargs
  final <T> T pickChoice(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
