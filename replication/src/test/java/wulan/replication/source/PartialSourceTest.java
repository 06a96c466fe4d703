package wulan.replication.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.runtime.Json;

class PartialSourceTest {
  private static final String TEXT = "\"" + "x".repeat(2000) + "\"";
  private static final String ARRAY = "[" + "1, ".repeat(1000) + "2]";

  @Test
  void restoresEveryByteOfRandomSourcesInAnyOrder() throws IOException {
    Random random = new Random(1);
    int omittedCount = 0;
    for (int count = 0; count < 500; count++) {
      PartialSource whole = parseSource(" " + createObject(random, 3) + "\n");
      PartialSource head =
          whole.omitLargeValues((_, _) -> random.nextBoolean()).omitLargeValues((_, _) -> true);
      PartialSource some = head.restoreValuesFrom((_, _) -> random.nextBoolean(), whole);
      omittedCount += head.omittedValues().size();

      assertThat(Json.parseJson(head.json()).isObject()).isTrue();
      assertThat(some.computeWholeLength()).isEqualTo(whole.json().length);
      assertThat(some.restoreValuesFrom(ValueSelector.ALL, whole).json()).isEqualTo(whole.json());
    }
    assertThat(omittedCount).isGreaterThan(200);
  }

  @Test
  void omitsLargeStringsArraysAndObjectsOfSmallMembers() {
    String members =
        IntStream.range(0, 600).mapToObj("\"k%d\":1"::formatted).collect(Collectors.joining(","));
    PartialSource head =
        parseSource(
                "{\"a\":"
                    + TEXT
                    + ",\"b.c\":{\"d\":"
                    + ARRAY
                    + ",\"e\":1},\"f\":{"
                    + members
                    + "}}")
            .omitLargeValues((_, _) -> true);
    List<String> positions = new ArrayList<>();
    head.selectValues((keys, firstByte) -> positions.add(keys.toString() + (char) firstByte));

    assertThat(head.json())
        .asString(UTF_8)
        .isEqualTo("{\"a\":\"\",\"b.c\":{\"d\":[],\"e\":1},\"f\":{}}");
    assertThat(positions).containsExactly("[a]\"", "[b.c, d][", "[f]{");
  }

  @Test
  void followsPlaceholdersThatAnEditorMovesOrDrops() throws IOException {
    PartialSource whole = parseSource("{\"a\":" + TEXT + ",\"b\":" + ARRAY + "}");
    PartialSource head = whole.omitLargeValues((_, _) -> true);

    PartialSource edited =
        head.editJson(
            new byte[0],
            json ->
                ("{\"empty\":\"\",\"moved\":" + Json.parseJson(json).get("b") + "}")
                    .getBytes(UTF_8));

    assertThat(edited.restoreValuesFrom(ValueSelector.ALL, whole).json())
        .asString(UTF_8)
        .isEqualTo("{\"empty\":\"\",\"moved\":" + ARRAY + "}");
  }

  private static PartialSource parseSource(String json) {
    return PartialSource.wrapWhole(json.getBytes(UTF_8));
  }

  private static String createObject(Random random, int depth) {
    return IntStream.range(0, random.nextInt(6))
        .mapToObj(
            index ->
                "\"k\\\""
                    + index
                    + "\""
                    + " ".repeat(random.nextInt(2))
                    + ":\t"
                    + createValue(random, depth))
        .collect(Collectors.joining(" ,", "{ ", "}"));
  }

  private static String createValue(Random random, int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 5)) {
      case 0 -> "-1.50e3";
      case 1 -> "\"" + "é]}\\\\\\\"".repeat(random.nextInt(250)) + "\"";
      case 2 -> random.nextBoolean() ? "\"\"" : "[]";
      case 3 -> "[" + createValue(random, depth - 1) + "," + createValue(random, depth - 1) + " ]";
      default -> createObject(random, depth - 1);
    };
  }
}
